# A key that sits out its probation can spoil one step in three of a pipeline

**Open.** SECURITY

**How it shows.** A key does microbatches and hands in a false sketch, so the step aborts in every stage. It shows the right one for the two steps of its probation, and begins again. No wrong gradient counts, and each receipt names it.

**Cause.** [Probation](bug-false-sketch-aborts-every-step.md) is as short after the tenth refusal as after the first.

**Why it is open.** One that doubled would also idle an honest machine that has slipped a few times, and a new leader would forget it. A hostile key can [waste steps in other ways](bug-liar-swallows-microbatches.md) until it is revoked. It was not built.

**Test.** `TestAKeyThatSitsOutItsProbationSpoilsFewSteps` is expected to fail.
