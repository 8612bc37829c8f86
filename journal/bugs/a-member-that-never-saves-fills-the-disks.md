# A member of a small stage that never saves its state fills the others' disks

**Fixed.** SECURITY, STUCK: only in a stage of two or three, with no archive

**Found by** a tester of security, by reading. A script on real processes then showed it.

**How it shows.** One trainer of three handed in, but saved no state. The others' folders grew by a result in each step, up to `--disk-mb`, and from step 197 on every step aborted. With no such limit they would fill their disks.
A volunteer whose disk has no room for a state is like that too. Nothing was lost, and no answer was wrong.

**Cause.** Peers keep every result until three disks have a state that contains it, or all of a smaller stage. Only a peer that the steps have left behind is not counted on.

**What is fixed.** The abort blamed only the two whose folders were full, and `status` cut it off before its advice. It now names the one that does not save, and is shown whole.
An archive, a fourth volunteer, a revocation and a save each had the run going again within 20 s.

**Tests.** `TestAMemberThatNeverSavesFillsNobodysDisk` is expected to fail. `TestThePeerForWhoseStateResultsPileUpIsNamed` and `TestAnAbortIsShownWithItsAdvice` show the rest.

**Why it stays.** The only way on is to delete results that are promised to be kept, and so to leave the stage's weights on two disks without the organiser's word. A stall costs only time. So that was not built.

## The fix

[Checkpoints that the ledger names](../130-checkpoints-that-the-ledger-names.md) have replaced all of the above. A checkpoint needs two computations, not everybody's save, and a member that lets its time pass without one is no longer waited for. In a stage of two with no computing archive, one that reports saves and then disagrees or gives no verdict still stops checkpoints: nothing tells it from its partner, and `status` names both.

**Tests**, in place of those above: `TestAMemberThatNeverSavesFillsNobodysDisk`, `TestOneLiarOfThreeNeitherStopsCheckpointsNorGetsIntoOne`.
