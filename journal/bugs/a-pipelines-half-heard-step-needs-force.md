# A pipeline's step that only some stages had heard of could not be recovered

**Open** for a pipeline of more than about a hundred peers that has no archive connected. LOSS

**Found by** a model testing `recover` from outside, in 1 of 17 kills of a lone coordinator whose disk was then lost.

**How it shows.** One stage's trainers have applied a step, and no peer of another has its receipt. `recover` says that no witness has given that step back. `--force` then gives it up, and those trainers must restart.

**Cause.** A volunteer was sent only its own stage's receipt. Only an archive was sent all.

**Fix.** If a step's receipts take 16 KB at most, every volunteer is sent them ahead of its own, and files them in the same write.
With 640 volunteers in eight stages that would be over 20 MB a step from the leader, so larger pipelines rest on their archive.

**Tests.** `TestOneVolunteerOfAPipelineGivesEveryStagesLastStepBack`. `TestAPipelinesStepThatOnlyOneStageHasHeardOfComesBack` has witnesses with only their own receipts, and is expected to fail.

**Cost.** Up to 16 KB a step for each volunteer.
