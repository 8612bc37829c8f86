# A mishap within the tolerance passes for rounding

**Assumed.** WRONG. [The argument](../551-what-no-rule-can-end.md#a-mishap-within-the-tolerance) says why it cannot be ended, and the marked test is gone.

**Found by** a reviewer of [an earlier fix](skipped-update-looks-like-rounding.md).

**How it shows.** Among machines that round differently, a replica that is off by less than the tolerance (0.1 in 16 bits) counts, until it reloads within 64 steps. Of two, the first one's state is kept.

**What was mended.** A replica that has had exactly its stage's state for 16 commits says so. Such replicas round alike, so they are compared with each other with no tolerance.
One that differs is refused, and two that differ are tied and recompute. Nothing vouches for what they saved meanwhile
(`TestAmongReplicasThatWereExactTheSmallestMishapIsRefused`, `TestTwoReplicasThatWereExactVouchForNeitherOfTwoStates`).
At first such a replica was compared with the receipt's sketch, and so could only reload, since that sketch may pass to an unlike machine (`TestAReplicaThatWasExactlyTheStagesReloadsAtItsFirstDifference`).
An update that is skipped or made twice shows at any tolerance, by the optimizer's count or the wrapper's count of idle updates.

**Cost.** Unlike machines that happen to agree for 16 steps lose one hand-in, or one step, when they part. Protocol: `exact`.

**No fix is possible** for a fault that recurs, in a replica that has not been exact. In one run its machine rounds an update to some state, which is all that it can do. In another, a machine like the others comes to
that very state by a mishap. Every byte is the same in both, and the first must count, or no unlike machine could train.

**Left to try:** for a fault that does not recur, a replica that is not exact could make each update twice, from a copy of its state, and compare. That was not built.
It would cost every unlike machine a second update in each step, and room for a second state, and would refuse an optimizer whose rounding is random unless that is replayed too.

**Test.** `TestAMishapWithinTheToleranceIsRefused`.

## With checkpoints

Since [checkpoints](../130-checkpoints-that-the-ledger-names.md), each tensor is [compared](../134-agreement.md) before anybody copies a state, which is much finer than a sketch. The rule for exact replicas went with the old design, and came back
in package `alarm`, as its test had been the stricter. The leader now counts the commits in which each key had the winning sketch, since its last load. (Without that last part, the simulator refused a sound replica whose like had reloaded a checkpoint of an unlike machine a step sooner.) A new leader counts anew,
and for those 16 steps such a replica only reloads after the next checkpoint (`TestACheckpointsSketchHasAReplicaReloadOnce`).

## A second check

A model that wrote neither the code nor the proof has read both, after checkpoints came. **The proof holds for a fault that recurs**, which is the same, byte for byte, as another machine's rounding. That is now [an assumption](../../docs/promises.md#what-all-of-them-assume).
It claims nothing of a mishap that does not recur, and the second update above would catch that. So this much stays open.

## Each update twice

The PyTorch wrappers now [make each update twice](../141-twice.md), which ends a mishap that does not recur (`test_twice.py`). The marked test stays, for a fault that does.
