# After a restore, a withdrawn invite got in before the peers that knew of it

**Fixed.** LEAK

**Found by** a model reading [how bans outlive a restore](restore-forgets-bans.md).

**How it showed.** An invite was withdrawn after the backup. A peer that waited with it while the coordinator was down got into the restored run, and stayed, though a member that knew of the withdrawal was running. It did in each of four tries.

**Cause.** Enrolments were answered as the roll call ended. Peers trade their bans only once a conductor has spoken, which is later.

**Fix.** A ledger that has just been restored or forced enrols nobody from the first peer's call until 5 s after the roll call. On real processes, the same peer is now told that its invite was withdrawn.
That is a timer, as nothing shows that no peer knows more. [Peers that come later still come too late](a-restore-gives-an-invite-its-uses-back.md).

**Test.** `TestAWithdrawnInviteDoesNotOutrunThePeersThatKnowOfIt`.

**Cost.** After a restore, newcomers wait 5 s longer, and up to 25 s in all while some old peers are away. They try again by themselves, but `doctor` may give up, and says to try again.
