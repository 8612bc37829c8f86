# VeRA adapters crashed after a cut

**Fixed.** CRASH

**Found by** a tester of the clients.

**How it showed.** The first pass through any stage failed with a `TypeError`.

**Cause.** `cut` freed the buffers of other stages' layers, and all of VeRA's layers share two.

**Fix.** A stage keeps what its own layers have. If a shared buffer is persistent, no export could join the stages, so `cut` declines and names `save_projection=False`.

**Test.** Python: `test_layers_keep_the_buffers_that_they_share_with_other_stages`.

**Cost.** None.
