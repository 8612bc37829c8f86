# The audit took a peer's early move for a false drop

**Fixed.** TEST

**Found by** the check of the promises: `scripts/checks/audit/run --seed 77121 guests-apart`, once.

**How it showed.** Fourteen steps of a lagging stage went without a sound peer, which their receipts list as having left.

**Cause.** The judge was wrong. A peer whose new stage is over 20 steps ahead [goes there at once](empty-stage-waits-for-a-laggard.md), as [the protocol](../../docs/protocol.md#placement) says.
It can only be in one of the two. The rule excused it in the new stage while it was in the old, but not the other way round.

**Fix.** The rule excuses a peer that the receipt lists as having left, if a newer plan has it in another stage, and that one was over 20 steps ahead when it was first missed.

**Tests.** The saved record passes. With the distance set to 40, which it did not reach, it fails as before.

**Cost.** None.

**What failed.** Nothing.
