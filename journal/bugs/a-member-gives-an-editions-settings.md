# Any member can be first with published code's settings

**Open.** MAJOR

**How it shows.** A hostile member claims to run the new code, and gives other settings before any honest trainer has started. Those are then refused, in words that name it.
It may train alone meanwhile. Revoke it, publish again, and rewind to the step before the change.

**Cause.** Settings are known only once the code has run, and nothing proves what a member runs.

**What a fix needs.** An archive that runs the published code could overrule the first giver. But one with other packages would then shut all honest trainers out.
It could instead be the only giver, but it changes its script only at the edition's first receipt, which would wait for it. Neither was built.
Only settings that `publish` signs would protect a run without such an archive.

**Test.** `test_a_member_cannot_give_published_code_other_settings` is expected to fail.
