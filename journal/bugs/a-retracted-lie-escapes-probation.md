# A key that took its lie back aborted every step

**Fixed.** SECURITY, HANG

**Found by** a tester of security, on real processes.

**How it showed.** One key of six claimed with each hand-in that its trainer had stood still, and took that back 150 ms later. All 20 steps aborted, where a steady liar aborts 4.

**Cause.** Its sentence was worked out again from its latest report once the receipt was stored.

**Fix.** A seat keeps the verdict's sentence, whatever earned it, if that is the longer.

**Test.** `TestAKeyThatTakesItsClaimBackAfterTheVerdictAbortsFewSteps`.

**Cost.** None.
