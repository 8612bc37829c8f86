# Any member can be first with published code's settings

**Open.** MAJOR

**How it shows.** A hostile member claims to run the new code, and gives other settings before any honest trainer has started. Those are then refused, in words that name it.
They leave the run, so it trains alone and chooses the model: in a trial, three steps committed at a rate of 1,000 in place of 1.
Revoke it, `set --recipe-from` a peer of your own, and rewind to the step before the change.

**Cause.** Settings are known only once the code has run, and nothing proves what a member runs.

**What a fix needs.** An archive that runs the published code could overrule the first giver. But one with other packages would then shut all honest trainers out.
It could instead be the only giver, but it changes its script only at the edition's first receipt, which would wait for it. Neither was built.
Only settings that `publish` signs would protect a run without such an archive. [Refusing nobody was tried, and taken back](../232-published-codes-settings.md).

**Test.** `test_a_member_cannot_give_published_code_other_settings` is expected to fail.
