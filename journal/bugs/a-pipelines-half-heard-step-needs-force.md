# Without an archive, a pipeline's step that only some stages have heard of cannot be recovered

**Open.** LOSS

**Found by** a model testing `recover` from outside, in 1 of 17 kills of a lone coordinator whose disk was then lost.

**How it shows.** One stage's trainers have applied a step, and no peer of another has its receipt. `recover` says that no witness has given that step back. `--force` then gives it up, and those trainers must restart.

**Cause.** A volunteer is sent only its own stage's receipt. Only an archive is sent all, so one that is connected nearly always has them.

**Test.** `TestAPipelinesStepThatOnlyOneStageHasHeardOfComesBack` is expected to fail.

**What was not built.** Every volunteer could be sent all stages' receipts. With 640 in eight stages, that is 20 MB a step from the leader.
