# Any member could be first with published code's settings

**Fixed.** SECURITY

**How it showed.** A hostile member claimed to run the new code, and gave other settings before any honest trainer had started. Those were then refused and left the run.
It trained alone, and so chose the model: with a rate of 1,000 in place of 1, three steps committed.

**Cause.** Settings are known only once the code has run, nothing proves what a member runs, and the first word bound everybody.

**Fix.** [The signed code is the authority](../232-published-codes-settings.md), so no member's word has its trainers refused.

**Test.** `test_a_member_cannot_give_published_code_other_settings`.
