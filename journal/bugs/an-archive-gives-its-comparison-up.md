# A pause of the honest savers left a forged state in the archive for good

**Fixed.** WRONG, SECURITY

**Found by** the author of [the same fix for joiners](a-pause-lets-a-forgery-through.md), by reading, and then on real processes.

**How it showed.** Three unlike machines had saved one step, and one of them a forgery. The other two were stopped while the archive fetched it. They came back, and `export` still gave the forged weights.

**Cause.** An archive must go on fetching results, and the bytes may be the last copy. So it did not wait for silent savers, and for 20 s at most for slow ones. It then took the question for settled.

**Fix.** It keeps the file as soon as before, but the comparison stays open for as long as that is its newest state of the stage, or [a backup's](an-expelled-forgery-leaves-a-backup-bare.md). If two savers then agree against the file, it is set aside, its giver is named, and theirs is fetched.

**Test.** `TestAnArchiveGivesUpAForgeryOnceTheHonestSaversAreBack`.

**Cost.** Protocol: `Probe.provisional`. The savers keep that step while the comparison is open.

**What stays.** Until the savers answer, `export` gives the file, with its note on one key's word. The comparison [outlasts their seats, and the archive's restart](a-pause-offers-an-unchecked-state.md).
