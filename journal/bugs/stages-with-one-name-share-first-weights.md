# Stages that counted their layers from 0 all began as the first

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** With `init --weights` and a cut by hand, layers 0 to 3 began as the organiser's 0, 1, 0 and 1, and nobody was told.

**Cause.** Each stage's names were matched with the file on their own.

**Fix.** A pipeline's recipe is refused if two stages would take the same tensor, unless that is a buffer.

**Test.** `TestTwoStagesCannotStartFromOneOfTheOrganisersTensors`.

**Cost.** None. Without `--weights` such a run trains rightly, and `export` says why it cannot join the stages.
