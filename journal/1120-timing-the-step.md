# Timing the step at 640

The simulator of [532](532-what-a-death-costs.md) was deleted once `lab sim` ran the real conductor, but that one reaches a few dozen peers.
`internal/lab/steptime` takes its place for timing alone. It has the real queue, roster and workers, and models of all else.

    go test ./internal/lab/steptime -run Scenario -v -scenario FILE [-seeds 3] [-depth 3] [-events]
