# One more byte made a state that passed its comparison, and that no trainer could load

**Fixed.** SECURITY, CRASH

**Found by** a tester of security, on real processes.

**How it showed.** A member added a byte to the states that it saved. They were found alike with two honest ones. Joiners' trainers then died at every start, even after `revoke`.

**Cause.** Our reader took files that the format's own library refuses, and the comparison saw only what it had read.

**Fix.** A volunteer's file must have nothing but its tensors and its metadata: no gap, overlap, null, repeated key, or text after the header. Any other is like no sound one. In the metadata only JSON's numbers are rounded, and none within a string.

**Test.** `TestAFileThatATrainerCouldNotLoadIsLikeNoSoundOne`.

**Cost.** The header is read twice. A trainer of one's own whose files have more is not compared, and cannot make first weights from the organiser's. Where too few have saved a step to compare, [a liar is still believed](lying-member-feeds-joiners.md).
