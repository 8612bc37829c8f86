# Several trainers on a machine multiplied the first global batch

**Fixed.** WRONG

**Found by** a model testing the clients from outside.

**How it showed.** With `--trainers 4` and a global batch of 160, step 1 had 640.

**Cause.** Until a pace is known, each trainer took a whole peer's share.

**Fix.** It divides that by `SWARMWEAVE_TRAINER_COUNT`, which it is now given.

**Test.** `test_two_gpus_share_their_machines_part_of_the_first_global_batch`.

**Cost.** None.
