# A new leader's microbatches had numbers beyond the step's

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** A script numbered its samples by step, microbatch and row, as the guide says. After a change of leader it trained on a later step's samples. One that held out the last two microbatches held out all, and the step aborted.

**Cause.** A new leader did not know which numbers the old one had dealt, and kept its own apart by adding a multiple of `--microbatches`.

**Fix.** It [asks first](../269-waits-repairs-and-moves.md#a-new-leaders-microbatches), and goes on after the highest. If it cannot be sure, it deals no more in that step.
The numbers are chosen by the coordinator alone, so volunteers of any release see the same ones.

**Tests.** `TestANewDealerGoesOnAfterTheLastNumberThatWasDealt`, `TestANewDealerWaitsForAPeerThatMayHaveTheLastNumbers`, `TestANewDealerRepeatsNoNumberThatARestartedPeerHasForgotten`,
`TestANewConductorDealsNothingWhileAPeerMayStillTakeTheLastOnesDeals`, and in Python `test_a_new_leaders_microbatches_have_the_numbers_of_any_other_step`. The simulator's judge refuses a number beyond the step's.
On real processes, twelve changes of leader amid steps gave no number twice or too large, four of them among volunteers of two releases. The nine without a second fault left whole steps.

**Cost.** If a seat of the first stage, or after a restart or in step 1 of a later one, is silent when the leader changes, that step is short. It aborts if nothing had been dealt, as when a run is restarted without one of those volunteers.
In 500 simulated seeds with 1,960 takeovers, aborts rose from 5,253 to 5,302.
A deal that was on its way when the leader fell can be skipped. A shift has two new fields. A later stage's peer of an older release lacks them, so a step that needs its word is short.

**What failed.** `Stage` gave the script the remainder (a895a653). Older volunteers did not, so [inputs met other samples' labels](mixed-releases-pair-wrong-labels.md), which is worse, and it was undone.
It also let a step have a number twice. So did [asking only two stages](a-microbatch-counts-twice-after-a-failover.md).
