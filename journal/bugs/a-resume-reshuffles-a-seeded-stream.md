# A restart gave a shuffled stream another order

**Fixed.** WRONG

**Found by** a model testing the connectors from outside.

**How it showed.** An iterable dataset called `random.shuffle` under the script's seed. After a resume, 16 of 80 samples were in the model twice, and 16 never. In any epoch but the first, a restart without a checkpoint could do the same.

**Cause.** The samples were skipped in an order that was drawn anew. `Trainer` had loaded the checkpoint's generators by then, and Lightning opened the stream twice.

**Fix.** The bookmark keeps the state of torch's, Python's and numpy's generators at each epoch's opening, and a restart opens it with those. Lightning opens its first epoch once, from the script's seed.

**What lost.** To load the checkpoint's generators after the skipping, as transformers does. That mends only the first epoch.

**Test.** `test_a_stream_that_the_global_generators_shuffle_keeps_its_order`.

**Cost.** A write for each epoch. After a restart, a CPU's dropout draws that epoch's first numbers again. [Later shuffles beside dropout](dropout-reshuffles-a-resumed-stream.md) needed another fix.
