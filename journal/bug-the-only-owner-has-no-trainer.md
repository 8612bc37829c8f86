# Every step aborts if the only peers that can aggregate have lost their trainers

**Open.** HANG

**How it shows.** In the simulator (`hangs` 5310), the run's only two owners lost their trainers for good. The other peers of their stage trained on, and each step aborted with "no peer can aggregate".

**Cause.** Only a member or a guest may own. A peer that does not hand in is no member, and it cannot be a guest in the stage where it has a seat.

**What is fixed.** The abort told the organiser to open a port. It now names the peer whose trainer must be started: `TestAnAbortSaysThatTheOnlyOwnerLacksATrainer`.

**What is not.** Seats that are dropped and yet own would change the schedule's meaning for peers, the planner and the commit core. That was not built.
`TestAPeerWithoutATrainerStillOwnsForItsStage` is expected to fail.
