# A saver that answered no probe kept joiners out

**Fixed.** SECURITY, HANG

**Found by** a tester of security, on real processes.

**How it showed.** Where states were no safetensors files and no two were the same bytes, one member listed a state and answered no probe. A joiner had no state after 90 s.

**Cause.** The honest saver's empty sketch counted as one of the two that could show a forgery, so the other was awaited. But nothing agrees with an empty one.

**Fix.** Only answers that are sketches count.

**Test.** `TestAMuteSaverIsNotAwaitedIfItsAnswerCouldChangeNothing`.

**Cost.** None. If one saver's sketch does differ from the file's, [a joiner still waits](a-mute-saver-leaves-a-dispute-open.md) for the second saver for as long as that has its seat, since the file may be forged. Its log then says to revoke peers that hang, but not which.
