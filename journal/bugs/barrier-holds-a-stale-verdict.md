# A verdict that waited for the other stages committed on no disk, or with a revoked peer

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

**How it showed.** A pipeline's stage ended its round, and its keepers then left for good, or a member was revoked. The step was later stored as it had been decided.

**Cause.** The conductor took the wait in the barrier for a slow write, and heeded nothing meanwhile.

**Fix.** A commit must *stand* by the latest news: nobody of the round is newly revoked, and three keepers are there and say that they have it on disk.
That is checked when it is made, and again before anything that could end the step's last round. One that fails is withdrawn from the barrier, and its round goes on
with its clock where it stopped. The same check closes a gap in every run: a member that was revoked between two ticks could still count.

**Tests.** `TestAVerdictThatWaitsIsMadeAgainWhenItsKeepersAreGone`, `TestAVerdictThatWaitsIsMadeAgainWithoutARevokedMember`, `TestAMemberThatIsRevokedBetweenTwoTicksDoesNotCount`,
and on whole peers `TestAPeerThatIsRevokedWhileItsStageWaitsForTheOthersDoesNotCount`.

**Cost.** A reopened round holds the other stages up, and aborts the step if it had no time left.

**Later (K7).** A keeper that had died in the last 3 s still counted, and so did a peer that was revoked during the write. [One function](../310-one-warrant.md) is now asked just before the write, and counts no keeper that has been quiet for 1 s.
The ledger's transaction refuses a revoked member or owner, which costs a new term. Tests: `TestAKeeperThatHasFallenQuietIsNoneOfTheThreeDisks`, `TestNoReceiptIsStoredWithAPeerThatWasRevokedFirst`.
A keeper that dies within that second has synced its copy, like one that dies just after the commit.
