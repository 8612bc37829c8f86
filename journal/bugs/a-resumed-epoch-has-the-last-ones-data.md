# Lightning resumed an epoch with the last one's order or loader

**Fixed.** WRONG

**Found by** a model testing the connectors from outside.

**How it showed.** After a kill, `on_train_epoch_start` was skipped, a stateful loader read the last epoch's shard again, and reloads in every second epoch shifted for good.

**Cause.** [The reader of streams](../355-one-reader-of-streams.md) moved the count of epochs on, but not Lightning's note of a restart, nor its count to the next reload.

**Fix.** An epoch that is read from its start has its hooks. Its loaders are built as of the last epoch that reloads.

**Test.** `test_a_resumed_epoch_has_its_own_hook_and_loader`.
