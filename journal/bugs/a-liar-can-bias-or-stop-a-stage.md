# A lying member can bias a stage's average, or stop the stage

**Open.** LEAK

**Found by** a model reading [the project's records](../../docs/threat-model.md) (K45, K46, K49 to K52, K60 to K62).

**How it shows.** An owner's false slice commits if it keeps enough of the true direction. False sums mute that check. Wild activations pass beside one neighbour, and plain averages have no guard. One key can also zero a step, swallow microbatches or stop checkpoints, and two can have an honest peer suspended.

**Not tried yet.** Each slice would need a second, independent owner. Until then, revoke the key and rewind.

**Test.** None.
