# A second run got the first one's rate and schedule

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes. It came with [that fix](first-weights-slip-past-their-check.md).

**How it showed.** A script gave its optimizer a rate of 0.0001 and a new scheduler, and wrapped it for a new run with `--weights`. That trained at 0.1, 0.05 and 0.025.

**Cause.** An optimizer's first settings were noted once, as any later change was taken for training's.

**Fix.** The wrapper notes what it leaves. If that or the scheduler differs when it is wrapped for another peer, the present settings are the first.

**Test.** Python: `test_a_second_run_has_the_settings_that_the_script_has_given_since_the_first`.

**Cost.** A script that changes them, and then returns to the same run through another peer, is told `WrongRecipe`.
