# A joiner hung for good in the installation of code that the run had left

**Fixed.** HANG

**Found by** a model trying the earlier fix of hung installations, on real processes.

**How it showed.** A package of edition 1 trickled. Edition 2 was published, and the joiner installed that, and started its peer. That still named edition 1, so it installed that again, also after edition 2 had begun.

**Cause.** Only a change of the newest code ended an installation, and edition 2 was the newest all along.

**Fix.** An installation ends as a script does, once the peer names other code.
An archive that must replay an earlier edition needs that code, and so still waits for its packages.

**Test.** `TestASetUpThatHangsEndsOnceItsCodeIsPast`.
