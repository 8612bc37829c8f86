# A script that took 5 s to start cost the audit

**Fixed.** PROMISE

**Found by** a model testing the core from outside.

**How it showed.** The archive came back after 155 steps, and deleted its own results 17 to 25 before its script spoke.

**Cause.** They were held back only from the step in the last script's memory.

**Fix.** That of [a restart](archive-stops-auditing-after-a-restart.md).

**Test.** `TestResultsAreHeldBackFromWhatAnArchiveHasSavedAndNotFromWhatItsScriptRemembers`.

**Cost.** None more.
