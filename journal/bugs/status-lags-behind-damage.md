# For a moment, `status` had lost the archive's export and did not say why

**Fixed.** TEST

**Found by** a run of `test_the_last_copies_are_set_aside_and_everybody_is_told`, which failed once.

**How it showed.** Both of the archive's states were damaged. `status` named no step to export, and told of one damaged file only.

**Cause**, by reading. The archive stops counting on a file as soon as a read fails, and counts it as damaged only after a second read. A report could fall between the two.

**Fix.** While a file is read again, for 3 s at most, reports keep the step to export that they had. The test is unchanged.

**Test.** `TestTheStepToExportIsNotLostBeforeItsDamageIsKnown` holds the archive between the two reads.
Another test had failed once, as `status` named `rollback --accept` while that was still refused. `TestNoAcceptanceIsOfferedWhileItWouldBeRefused` holds that moment. Each shows its symptom without its fix.

**Cost.** `status` shows the loss of that step up to 3 s later.
