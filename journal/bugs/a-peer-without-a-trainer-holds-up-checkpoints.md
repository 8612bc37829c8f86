# A peer without a trainer holds up checkpoints and halts

**Fixed.** HANG

**Found by** the simulator's story `scarcity`.

**How it showed.** A stage had one trainer, and a peer whose trainer had ended. It made no checkpoint for 55 steps (seed 146, in production). An edition's halt never ended,
beside a stage of three (seed 2, with `--ahead --editions`), or took a minute (seed 23).

In a trial, two such peers were drawn in turn for ever (seed 2011, with `--editions`).
Without microbatches, a stage that waited for a second computer never reached the halt from which it had one (seed 2010).

**Cause.** Such a peer goes on reporting its trainer's last state. So a lone saver waited for it, and it was drawn for the halt's checkpoint. Trainers were not watched at a halt, so the planner counted it.

**Fix.** It is no company once it is an interval behind, a halt draws others if there are two, and trainers are watched at a halt as in a step.
One that has failed to save is not asked again at a halt until it is heard, and a waiting step gives way to an edition's plan as to any other.

**Tests.** `TestALoneSaverWaitsForNoPeerWhoseTrainerHasEnded` and `TestScarcitySeeds`.

**Cost.** Such a halt lasts some 30 s, and the mover's fetch.
