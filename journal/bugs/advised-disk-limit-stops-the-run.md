# Twice the advised `--disk-mb` stopped a run

**Fixed.** HANG

**Found by** a model testing the model's state from outside.

**How it showed.** `--help` asked for 18 MB. A lone volunteer with 36 MB committed nothing after step 20. Three with just what it asked for stopped at step 8.

**Cause.** The advice counted a round and three states. A disk also holds every result since the older checkpoint, which for a lone member is 128 of them.

**Fix.** `--help` gives the true figure. If no volunteer of a stage allows it, each exits with its folder whole, and names it: at once if it has under half, or else when a file does not fit.
Settling a lone member's checkpoints sooner was not chosen. It would let one key's word about its own disk shorten the time for which others check it.

**Test.** `TestAStageWhoseVolunteersAllAllowTooLittleIsToldHowMuchItNeeds`, `TestAPeerWhoseLimitStopsItsStageLeavesAndNamesTheFigure`.

**Cost.** Such a volunteer exits, and must be started again with a higher limit.
