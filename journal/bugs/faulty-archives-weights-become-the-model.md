# A faulty archive's weights became the model

**Fixed.** WRONG

**Found by** a model testing the archive from outside.

**How it showed.** Its script got step 30 wrong each time. It wrote a checkpoint amid the tie, and three sound volunteers loaded that.

**Cause.** A tied step has no sketch, so nothing spoke against the archive's two computations. And if it replayed slowly, the volunteers won the next step unopposed.

**Fix.** It authors nothing while it objects, or is unlike every member that has shown a sketch. Nobody writes the step of a tie with it, and that tie stands until its script has answered or is taken away. See [the rule](../325-nobody-wins.md).

**Test.** `registrar/disputes_test.go`, `TestVolunteersDoNotWinATieByReplayingSoonerThanTheArchive`.

**Cost.** Volunteers that all err alike now pause the run, where the archive's checkpoint overruled them.
