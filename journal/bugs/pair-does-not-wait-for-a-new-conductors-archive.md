# Step 1 of a stage of two did not wait for an archive that the conductor had yet to advise

**Fixed.** LOSS

**Found by** a tester of [the fix for the first steps](first-steps-are-on-one-disk.md), on real processes.

**How it showed.** Two members ended step 1 within a second of the recipe, beside a sound archive, and lost their disks. The step and the fixed first weights were gone (4 of 12 tries).

**Cause.** The conductor begins with the recipe, and an archive names no stages until it has been answered. That was taken for an archive that reads its disk, for which only a lone member waits.

**Fix.** In a conductor's first 3 s, two members wait for such an archive too.

**Test.** `TestTwoMembersWaitForAnArchiveThatANewConductorHasYetToAdvise`.

**Cost.** After a change of leader, a step of two may wait up to 3 s for an archive that does read its disk.

**Later (K8).** Step 1 still did not wait for an archive that no conductor had heard. One now [counts](../311-members-and-disks.md) from when it is connected, and the ledger remembers it. That replaces the wait of 3 s and its test,
by `TestTheFirstStepWaitsForAnArchiveThatIsConnectedAndHasYetToReport`. An archive that has never reached a leader is unknown.
