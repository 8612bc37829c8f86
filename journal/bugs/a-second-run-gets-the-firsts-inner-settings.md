# A second run with local steps got the first one's inner settings

**Fixed.** WRONG

**Found by** the author of [that fix](a-second-run-gets-the-firsts-settings.md), by reading. A tester of the clients showed it on real processes.

**How it showed.** A script gave its inner optimizer a rate of 0.0001 for a new run. The recipe said 0.1, so a new trainer with 0.0001 was refused. With the same scheduler, the rate itself went back to 0.1.

**Cause.** Only the outer optimizer's first settings were ever forgotten.

**Fix.** `DiLoCo` treats the inner optimizer and its scheduler likewise.

**Test.** Python: `test_a_second_run_has_the_inner_settings_that_the_script_has_given_since_the_first`.

**Cost.** The settings are read after each local step. A script that changes them, and then returns to the same run through another peer, is told `WrongRecipe`.
