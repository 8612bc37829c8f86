# A restore forgot revocations, and revived withdrawn invites

**Fixed.** SECURITY

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

Whoever had been revoked after the backup was a member again, and a withdrawn invite enrolled new keys. A forced start could do the same.

**Fix.** Each peer keeps the run's revocations and withdrawals in `bans.bin`, under a coordinator's seal, and trades them with a
coordinator: when it connects, when somebody is revoked, and each minute. The ledger takes in what it lacks. No ban is ever
lifted, so an old list does no harm, and a liar cannot seal one.

**Test.** `TestBansOutliveARestore`.

**Cost.** One new call, `TradeBans`, and one read of the ledger for each peer and minute.

**Left, with no fix possible.** Until a peer that knows has connected, the ledger does not: a key that enrols meanwhile stays, so [enrolments wait a little](a-withdrawn-invite-outruns-its-ban.md). A ban that no
surviving disk has is lost, and so is the count of an invite's uses since the backup. Refusing every old invite would close that, but would lock out all who have yet to join.

**Attacked** by somebody else: read the seal and the merge, and found nothing. The test could stop the peer between the withdrawal and the revocation, and then hung, as a pause between the two showed. It now waits for both.
