# In a pause, the heir of a lone member could give its state to nobody

**Fixed.** LOSS

**Found by** a tester of [the fix for heirs that copy](heirs-give-nobody-the-state.md), on real processes.

**How it showed.** With no archive, a stage's only volunteer was relieved politely while the run was paused. The next joiner, or a late archive, was given nothing until `resume`.
`status` offered a rollback to step 0, which went through while the heir ran. If the heir left too, the model was only in the leavers' folders.

**Cause.** A lone member's newcomer recomputes the state. Its bytes are those of one key that has not trained, and are given to nobody. Yet they counted as a safe copy, so it deleted the results that had led to them.

**Fix.** A peer that has not trained keeps the way by which it came: the first weights or a member's state, and the results since. The next newcomer comes the same way.
A state that is given to nobody makes no step safe. Two siblings: what heirs have copied is now written to the ledger outside a pause too, and a leaver also stays for a newcomer that replays from first weights of its own making.

**Tests.** `TestAnHeirThatHasRecomputedALoneMembersStateCanPassItOn`, which now plays the hand-over, `TestAMembersStateIsOfferedThoughOnlyItsHeirHasIt`, `TestAPeerStaysForANewcomerThatReplaysFromItsOwnFirstWeights`.

**Cost.** Until its first step, a newcomer keeps one more state and up to 32 results, or 96 beside a lone member, or two states' worth of them if the state is large. One write to the ledger for each state that a newcomer gets.

**What stays** is [an open bug](an-heirs-state-is-held-back.md): an heir that has followed for longer than that, and a late archive's export.
