# An archive's recurring error that no sketch shows is unseen

**Open.** WRONG

**Found by** the author of [a fix](faulty-archives-weights-become-the-model.md).

**How it shows.** No volunteer compares the archive's file, so the error reaches the model.

**Test.** None.
