# A key that sits out its probation can spoil one step in three of a pipeline

**Fixed.** SECURITY

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it shows.** A key does microbatches and hands in a false sketch, so the step aborts in every stage. It shows the right one for the two steps of its probation, and begins again. No wrong gradient counts, and each receipt names it.

**Cause.** [Probation](false-sketch-aborts-every-step.md) was as short after the tenth refusal as after the first.

**Fix.** It doubles with each step that the key has spoilt, up to 1,024 steps, and so many sound steps at work undo one doubling. So a key spoils ten of its first thousand steps,
and then about one in a thousand. The conductor keeps that count when the peer restarts, or stays away until it is forgotten.

**Tests.** `TestAKeyThatSitsOutItsProbationSpoilsFewSteps` (4 of 30, where it was 10) and `TestAKeysProbationOutlastsItsAbsence`.

**Cost.** An honest machine that slips often is idled for longer, unless its stage has nobody else. A pipeline's receipts have a new field, `conducts`.

**Attacked** by somebody else: a new leader forgot all probation, so with one in each step the key spoilt 30 of 30. Each receipt now passes on its stage's 16 longest sentences:
`TestANewLeaderKeepsAKeyOnProbation`.
