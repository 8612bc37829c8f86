# A pipeline hung when its only holder of a state returned behind NAT

**Fixed.** HANG

**Found by** the review of `394f3b0`.

**How it showed.** A newcomer had the only seat of the open step, and the holder's seat was in the next. The holder dialled nobody, so the newcomer never got the state, and no step ended.
[An older stall](../95-three-states.md), in which the only copy was on such a peer that was then moved, looks like the same. It was not reproduced.

**Cause.** A peer behind NAT could be reached only through an owner of the step that seated it.

**Fix.** If such a peer is sought and has no relay, its orders have it dial the seeker, or else the seeker's relay, through which it is then asked.

**Test.** `TestAHolderBehindNATWithoutASeatDialsItsSeekerOrThatOnesRelay`.

**Cost.** Orders have one more field.

**Attacked** by somebody else: on real processes, a peer behind NAT was moved, and its old stage then lost all other disks. That stage went on from it after 7 s. `TestAPeerWithoutASeatDialsWhomItsOrdersName` tests the peer's side.
