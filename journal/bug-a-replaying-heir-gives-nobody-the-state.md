# In a pause, the heir of a lone member can give its state to nobody

**Open.** LOSS

**Found by** a tester of [the fix for heirs that copy](bug-heirs-give-nobody-the-state.md), on real processes.

**How it shows.** With no archive, a stage's only volunteer is relieved politely while the run is paused. The next joiner, or a late archive, is given nothing until `resume`.
`status` offers a rollback to step 0, which goes through while the heir runs. If the heir leaves too, the model is only in the leavers' folders.

**Cause.** A lone member's newcomer recomputes the state, and does not copy it. Its bytes are then those of one key that has not trained, which may be forged.

**What failed.** That fix remembers only bytes that were copied. It also writes them to the ledger at once only in a pause, so a stage that merely rests loses them with its leader.

**What is left to try.** The leaver could stay until its heir has also copied its last state.

**Test.** `TestAnHeirThatHasRecomputedALoneMembersStateCanPassItOn`, marked as expected to fail. It shows the census alone, and that remedy would need a test of the hand-over in its place.
