# Lightning repeated a stream that reads on through short epochs

**Fixed.** WRONG

**Found by** a model testing the connectors from outside.

**How it showed.** `limit_train_batches` cut an endless loader into epochs. After a restart with no checkpoint, 26 of 34 samples were trained again.

**Cause.** The reader took each epoch to begin the stream anew.

**Fix.** It reads the earlier epochs that the limit has cut.

**Since.** [Such a stream is refused](../570-a-stream-resumes-provably.md): `test_a_stream_that_reads_on_through_short_epochs_is_refused`.

**Cost.** With such a limit, a restart reads all earlier batches, also of a stream that begins anew in each epoch.
