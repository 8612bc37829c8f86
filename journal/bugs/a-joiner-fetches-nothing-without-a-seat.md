# A joiner fetches no result until it has a seat

**Open.** Lost time

**Found by** `attrition-80`, whose worst round took 1.96 times its floor.

**How it shows.** A peer with a downlink of 30 Mbit/s joined as round 6 began, and its trainer asked for the result of step 5. It received under 1 MB in the next 63 s.
In round 7 it then fetched two old results of 50 MB beside that round's own. The round was decided after 59 s, and this member had its average after 79.

**Cause.** The call `result` waits for a schedule. Only `average` reads a missed receipt without one.

**Not fixed.** A peer keeps outcomes by step alone, and a plan may give a joiner another stage before it has a seat. It must then forget what it has fetched, or it could give its trainer another stage's average. Nothing was built.

`TestAJoinerGetsAMissedResultBeforeItHasASeat` is expected to fail.
