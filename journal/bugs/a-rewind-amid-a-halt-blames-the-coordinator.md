# A rewind just after a publish hangs, and blames the coordinator

**Fixed.** PROMISE

**Found by** a model testing editions from outside.

**How it showed.** After 30 s, `rewind --yes` said that no coordinator answers. Nothing was given up.

**Cause.** The edition began between the rewind's two words, so the leader refused the second. The command then looked only at receipts.

**Fix.** It reads the leader's answer too, and reports a refusal that has stood for 3 s with no receipt of a rollback.

**Test.** Step 70 of `TestARewindNeedsYesAndACheckpointThatSomebodyHolds`. On real processes 2 of 9 rewinds met the race, and each gave the true reason after 4 s.

**Cost.** None known.
