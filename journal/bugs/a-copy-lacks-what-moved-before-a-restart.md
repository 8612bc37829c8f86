# An idle peer saved a copy of buffers that was partial, or rounded

**Fixed.** WRONG

**Found by** a tester of the first [fix for pointers that are floats](a-float-pointer-is-averaged.md), which caused it, on real processes.

**How it showed.** A layer set one buffer once, and moved another. After the worker's restart an idle peer saved the second beside its own stale first, and inputs were 9 times too large for good.
And sums in float64 that were cut to 20 bits gave a negative variance, so every step aborted.

**Cause.** A worker sent only what it had moved since its own load. And beside other workers, its values could not come exactly.

**Fix.** A copy is of all such buffers, exactly, or there is none. So it is taken only from a step with one worker.

**Tests.** Python: `test_an_idle_peer_saves_all_of_a_restarted_workers_buffers_exactly_or_none`.

**Cost.** Beside several workers, [an idle peer saves its own buffers again](idle-peers-own-buffers-are-taken.md). They are stale, but the layer has had them, and its next batches mend them.

**What failed.** Nothing.
