# `wait_for` counted a peer that had left

**Fixed.** FLAKY

**Found by** a model looping `test_newcomers_bring_the_export_level_after_a_rollback` on starved cores, where it failed 5 times in 82.

**How it showed.** Two volunteers ended, and came back a second apart. The first passed `wait_for(peers=2)` at once, and made the next step alone.

**Cause.** `stage_peers` counted the plan's seats, and a peer keeps its seat until a step has gone without it.

**Fix.** The schedule counts the seats of peers that have left, are silent or are revoked among those that do not train. That is the field which counted aggregators, so an older peer gets the right figure too. It costs nothing.

The test had a race of its own, once in those five: no step waits for a peer that is catching up. Its two trainers now meet once both have the state, and its assertions are unchanged.

**Test.** `TestAPeerThatIsGoneIsNoCompanyUntilItReturns`.
