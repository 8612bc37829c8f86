# A joiner waits for a mute saver if the only other one differs from its file

**Open.** SECURITY, HANG

**Found by** the author of [that fix](bug-a-mute-saver-keeps-joiners-out.md), by reading. A scripted test of the core then showed it.

**How it showed.** Three members have saved other bytes of a step. A joiner's file is unlike the second's sketch, and the third answers no probe. After an hour the joiner has no finding.

**Cause.** The file may be forged, and only the third can tell. It is awaited for as long as it has its seat.

**Test.** `TestASaverThatAnswersNoProbeDoesNotKeepAJoinerOutForGood`, marked as expected to fail.

**Left.** A time limit would let a forgery through while an honest saver hangs, which is worse. To unseat a saver that stays mute would end it, and has not been tried.
