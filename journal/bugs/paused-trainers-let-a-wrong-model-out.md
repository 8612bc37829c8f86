# Paused trainers were taken for dead, and a wrong model was exported

**Fixed.** WRONG

**Found by** a tester of an attempt to shorten a leaver's wait, on real processes. No release had it.

**How it showed.** Two of three trainers were paused for 30 s. The third erred once, and left. `export` gave its wrong weights, even after the others had woken.

**Cause.** If the other trainers have died but their peers answer, the last member waits a minute in vain, and its state is exported only with `--trust`.
To spare that, 0a22a0a8 counted a peer as gone once its trainer had been behind and still for 30 s. But a paused trainer looks the same.

**Fix.** That is undone.

**Test.** `TestALeaversWordIsNotTakenWhileAPeerWithAStillTrainerAnswers`.

**Cost.** The minute's wait is back. Nothing is lost by it: the archive keeps that state, and `export` names it.
