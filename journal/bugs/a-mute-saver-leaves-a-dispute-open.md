# A joiner waits for a mute saver if the only other one differs from its file

**Fixed.** SECURITY, HANG

**Found by** the author of [that fix](a-mute-saver-keeps-joiners-out.md), by reading. A scripted test of the core then showed it.

**How it showed.** Three members have saved other bytes of a step. A joiner's file is unlike the second's sketch, and the third answers no probe. After an hour the joiner has no finding.

**Cause.** The file may be forged, and only the third can tell. It is awaited for as long as it has its seat.

**Test.** `TestASaverThatAnswersNoProbeDoesNotKeepAJoinerOutForGood`, marked as expected to fail.

**No fix is possible** that gives no wrong state. In one run the giver forges, and the third is honest, but its read hangs. In another the third is mute on purpose, and the two honest states are unlike, as some trainers' always are.
All messages are the same for as long as that lasts. A time limit, or unseating the third, ends the wait in both, and so has the joiner train on the forgery in the first. To fetch other steps meets the same dispute.
The organiser can tell the two apart, and the joiner's log says to revoke.

## The fix

[Checkpoints that the ledger names](../130-checkpoints-that-the-ledger-names.md) have replaced all of the above. A joiner loads a file that the ledger names, and asks nobody about it.

**Tests**, in place of those above: `TestAStateThatIsWithheldKeepsNeitherAJoinerNorTheArchiveOut`.
