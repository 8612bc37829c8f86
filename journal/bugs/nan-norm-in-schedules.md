# A norm that was NaN or negative reached the schedules

**Fixed.** SECURITY

**Found by** a reviewer of [an earlier fix](padded-messages.md).

**How it showed.** A member's NaN norm was sent to its stage in every schedule, and stored with the round. A negative one was not even dropped.

**Cause.** The door lets any norm through, so that the conductor can drop for it.

**Fix.** Such a norm becomes the largest float32, for which its member is dropped as absurd. A NaN weight never reached a schedule.

**Tests.** outside: `TestANormOrWeightThatIsNoNumberReachesNoSchedule`.

**Cost.** None.
