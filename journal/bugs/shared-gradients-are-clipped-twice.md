# Two gradients in one memory were clipped twice

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** A model adds two weights as views, `a[None] + b[None]`. With `max_grad_norm`, a sound follower was refused as `diverged` in all its 34 steps. In a pipeline, such a pair was summed and divided twice.

**Cause.** Autograd gives both one memory for `.grad`, which was then used as room for the average. A peer that computed nothing had two.

**Fix.** A gradient that overlaps another gets its own memory: before it takes an average, before clipping, and after each backward pass of a pipeline.

**Tests.** Python: `test_gradients_that_share_memory_are_summed_and_clipped_once`.

**Cost.** A sort of the gradients' addresses each time.

**Left.** A loop that itself adds several backward passes into such a pair has torch's own error, as it has on one machine.
