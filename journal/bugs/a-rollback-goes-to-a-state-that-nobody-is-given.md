# After a long rollback, no newcomer was given the stage's state

**Fixed.** HANG

**Found by** a tester of the fixes for states, on real processes.

**How it showed.** A stage rolled back by 50 steps, to the state of a volunteer that had returned. That one's trainer then ended, or handed in a weight of 0. Newcomers and the archive were given nothing.

**Cause.** The steps that were given up counted towards the time since the returner had been a member, so it passed for a key that has not trained. The conductor may also have forgotten it.

**Fix.** Only steps that stand are counted. In a stall the conductor reads the 32 receipts before it, as it did for a pipeline, and notes their members.

**Test.** `TestTheStateThatAStageRollsBackToIsOfferedOnlyIfItsHolderHadTrained`.

**Cost.** Those reads. The rollback's receipt [names the returner](an-heirs-state-is-held-back.md), for the next leader.
