# Newcomers all go to one stage

**Fixed.** Lost time

**Found by** a model reading the plans of a run of 640 volunteers.

**How it showed.** While anybody rested, ten newcomers in a row were seated in one stage. Its holders served all their fetches, and it ended up the largest.

**Cause.** A newcomer rests until it is measured, and goes to the weakest stage. Those that earlier plans had sent there did not count.

**Fix.** They do.

**Test.** `TestNewcomersThatComeOneByOneAreSpreadBeforeTheyAreMeasured`.

**Cost.** None is known.
