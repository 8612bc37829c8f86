# Timing the step at 640

**The problem.** The simulator of [532](532-what-a-death-costs.md) was deleted once `lab sim` ran the real conductor, but that one reaches a few dozen peers. A real run of 640 takes thirty machines, and two runs of one build differ by more than most changes gain.

`internal/lab/steptime` takes its place, for timing alone. It has the real queue, roster and workers. Links, trainers, rounds, the ledger and placement are models.

    go test ./internal/lab/steptime -run Scenario -v -scenario FILE [-seeds 3] [-dips 3] [-depth 3] [-events]

A bad evening of 640 takes 110 s of one core. With a quarter of its peers and microbatches it takes 25 s.

## The model

- An uplink sends the oldest parcel whose path and receiver have room. Nothing is lost, and a relay only adds 20 ms.
- An upload has what the worker's rate leaves of its line, and 43% at least. A further contribution begins it anew. One through a line that has fallen is cut to fit.
- A result goes out once all contributions are in. No owner is ever lost.
- The scenario's kills, goodbyes, freezes, pauses, cuts and throttles strike, and its churn. A peer learns of a throttle after 6 s, which a real run of 32 bore out. A lost machine returns to its own stage once it could have fetched a state.
- `-dips` has so many per cent of the uplinks fall 2 to 20 times in a minute, for 5 to 40 s, unknown to their peers. That stands for [what real runs show](1121-who-ends-first.md#who-was-last): fetches, relays and lines that are misjudged.
- `-rough` has each line lack up to that share, anew every 1 to 4 s, and a new neighbour wait 1.5 s. Without it the model [hid a bad rule](1121-who-ends-first.md#wrong-guesses), so try each rule with it.

## How near it comes

| Mean step, s | Model | Real |
| --- | --- | --- |
| `everyone-640` when calm; the model has 160 | 7.6 | 8.4, with 1% churn |
| The bad evening on `6405d6a1`; the model has 160, and dips of 3% | 9.9 to 12.3 | 11.3; 15.2 on an overloaded `3a963ff8` |
| `real-job-640`; the model is calm | 10.6 | 15 |

So it is kind, above all to the real job. Use it to compare two rules, on several scenarios. Churn strikes by the clock, so two rules meet other fates in one seed. With 160 peers and no planner, a stage may lose its strongest, and the mean step then differs by seconds.

The first version had uploads on half of a line at few bits, and no dips. Its bad evening of 640 took 8.9 s, with a tail of under 2 s, so it had nothing to show.
