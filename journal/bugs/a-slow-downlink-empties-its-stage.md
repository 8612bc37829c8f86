# A slow downlink empties its stage

**Open.** In a run of several stages without microbatches or states, one very slow downlink can make a plan move nearly everybody else out of its stage.
With 320 peers, the stage kept 3 of its 40. Its averages are right, but have few gradients in them.

In such a run, joiners also go to other stages than the one whose peers have just fallen silent.

[The journal](../235-thin-stages-and-silent-seats.md) has the causes. Commit `cb93cebd` mends both, and waits like all work on speed. `internal/placement/thin_test.go` has the tests.
