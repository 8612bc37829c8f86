# `set --edition 0` ended every volunteer

**Fixed.** CRASH

**Found by** a model testing `volunteer` from outside. All exited with "this run has no published code".

**Cause.** The first published code is edition 1. Going back to 0 was accepted, and a lack of code was fatal.

**Fix.** That is refused if every step has had published code. A volunteer that has had code keeps trying.

**Test.** `TestAnEditionThatNeverRanAndHasNoCodeIsRefused`, `TestAVolunteerOutlastsAnEditionWithoutCode`.
