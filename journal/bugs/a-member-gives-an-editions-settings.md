# Any member could be first with published code's settings

**Fixed.** SECURITY

**How it showed.** A hostile member claimed to run the new code, and gave other settings before any honest trainer had started. Those were then refused and left the run.
It trained alone, and so chose the model: with a rate of 1,000 in place of 1, three steps committed.

**Cause.** Settings are known only once the code has run, nothing proves what a member runs, and the first word bound everybody.

**Fix.** [Trainers wait until most of their stage's members agree](../232-published-codes-settings.md). Before a stage's first commit, the first word still stands.

**Tests.** `test_a_member_cannot_give_published_code_other_settings`, `test_a_tie_waits_for_the_organiser_and_a_volunteer_with_other_data_is_then_refused`, `TestMostOfAStagesMembersFixPublishedCodesSettings`.
