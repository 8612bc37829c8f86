# One evaluation made every later step many times the global batch

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** Four trainers with a global batch of 80 evaluated for 20 s. The next step had a weight of 4, and all the 19 after it 320. Among unequal peers, the slow ones missed the deadline again and again.

**Cause.** The pause counted as one batch's time, so the swarm seemed slow and aimed for a span of 400 s. Each peer stopped once it had the whole batch alone, but still reported that span, which therefore hardly shrank.

**Fix.** A batch that takes over four times the usual counts as a usual one. A peer makes up for such a pause unless the round has begun. One that stops early reports the span that it took, so no wrong figure lasts beyond the next step.

**Tests.** Python: `test_a_pause_between_batches_leaves_the_global_batch_as_it_is` and the two after it.

**Cost.** Where batches come in bursts, the swarm's speed is overrated, so the batch takes more steps to settle.

**What failed.** To count the pause as four usual batches had slow peers hand in at once, and left that step with 15.

**Left.** If only some peers pause, that step is smaller and the next is larger, as when peers leave and join.
