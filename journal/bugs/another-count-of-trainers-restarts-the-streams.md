# Switching between one trainer and several restarts the streams

**Fixed.** WRONG

**Found by** the author of [a fix](a-restart-repeats-a-stream.md).

**How it shows.** The machine trains on its first samples again.

**Cause.** An only trainer kept its place in the peer's folder, and the first of several in `trainer-0`.

**Fix.** Both have the number 0, and now one place, in the peer's folder. The others keep theirs while they are away.

**Test.** `test_a_machines_first_trainer_reads_on_from_its_only_one`.

**Cost.** None. A script that cuts its data by the count of GPUs has other data when that changes, and must give it another `dataset_name`.
