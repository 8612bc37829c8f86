# A loader was taken for restored, though Lightning had not given it its state

**Fixed.** WRONG

**Found by** a model reading Lightning's source for [another fix](lightning-reads-before-the-epoch-is-opened.md).

**How it showed.** A resumed stream began anew, and nothing was skipped. That happened if `configure_optimizers` had asked for `estimated_stepping_batches`, or with a checkpoint between two epochs and no `max_steps`.

**Cause.** Lightning then builds the loaders before it reads the checkpoint, or leaves their states out. The reader went by the checkpoint's having them.

**Fix.** `Opener` loads the states itself, and builds the loaders again if they came too early.

**Since.** [No state is loaded, and the skipped batches are checked](../570-a-stream-resumes-provably.md): `test_a_stream_goes_on_though_the_module_has_asked_for_the_number_of_steps`.

**Cost.** In the first case, `train_dataloader` is called twice.
