# With overlap, a long round multiplied the global batch

**Fixed.** WRONG

**Found by** a model that compared real trainers and peers with one PyTorch process.

**How it showed.** Among four peers with `global_batch=40` and no fault, every step after the first had 144 to 160.

**Cause.** While a round was under way, a peer stopped only at the whole target.

**Fix.** It stops once the swarm, at its last speed, has the target.

**Test.** `test_a_long_round_does_not_multiply_the_global_batch`, in `test_slow_lines.py`.

**Cost.** Trainers idle for the rest of a round that is longer than the batch.
