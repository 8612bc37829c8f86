# An idle peer's running statistics were taken if no worker had saved that step

**Fixed.** WRONG

**Found by** the author of [that fix](export-has-untrained-statistics.md), by reading. A test then showed it on real processes.

**How it showed.** One worker did not save, and two idle peers did. The export had the right weights, and batch norm's statistics as they were before step 1.
A peer that computed again after a long rest saved nearly the same, as a worker's.

**Cause.** Statistics did not follow from the results, and any sound state of a step will do for an archive or a joiner.

**Fix.** For torch's norm layers, every peer keeps an estimate of the members' statistics. Each member sends its distance from that, in the logarithm of a variance and in deviations of a mean, so that the coding treats all channels alike.
A peer that has missed the last step saves the estimate. One that has missed over 8 goes on from it, once its own batches move the layer.

A liar can mislead the estimate, by a factor of 55 in a variance in each step. So it replaces only what is outdated, and never a frozen layer's buffers in a running model. A worker's state is still preferred, and a liar that works could always offer its own.

**What lost.** To prefer a worker's state mends only the case in which there is one, and to wait for one would leave the weights unsaved.
To average the values themselves took 128 places for each, and one member that sent a variance of -1e9 gave an idle peer -5e8.

**Test.** Python: `test_an_export_has_trained_statistics_though_no_worker_has_saved_its_step`, `test_an_idle_peer_saves_the_workers_statistics_and_goes_on_from_them` and `test_a_liar_moves_no_statistics_that_a_peer_computes_with`.

**Cost.** Two values for each channel in the vector, and up to 254 more for each layer. A run that an older release began [goes on without them](an-upgrade-strands-a-batch-norm-run.md).
A liar can spoil the statistics of a joiner that replays over 8 steps, until that one's own batches have worn them away.

**Left.** [Buffers of other layers](home-made-statistics-are-stale.md).
