# An idle peer saved a buffer that a hook moves as it was one step before

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** A hook of the optimizer annealed a temperature in a buffer. An idle peer had the right one, 0.608, and saved 0.675. Whoever loaded that trained another model.

**Cause.** [The fix for stale statistics](home-made-statistics-are-stale.md) took every change of a buffer for a batch's. Buffers are sent before the step's update, which every peer then makes for itself.

**Fix.** Once an update has changed such a buffer, no copy is sent or kept.

**Tests.** Python: `test_nor_a_copy_of_one_that_a_hook_of_its_own_update_moves`.

**Cost.** Such layers' buffers are read twice more in each step. In such a model, [an idle peer saves its own](idle-peers-own-buffers-are-taken.md).

**What failed.** Nothing.
