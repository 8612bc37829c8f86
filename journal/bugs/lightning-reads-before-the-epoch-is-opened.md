# Lightning read a stream before its random numbers were set

**Fixed.** WRONG

**Found by** a model reading the code, and by one testing streams from outside.

**How it showed.** After a restart, a stream that a global generator shuffles came in another order, so samples were repeated and skipped. That took a first epoch with no seed, or any epoch of a loader with a `state_dict`: with torchdata's, 13 of 48 samples were trained once too often.

**Cause.** Lightning makes its iterator and fetches a batch as it builds the loaders, before any hook. The epoch's numbers were set later, and for a restored loader never.

**Fix.** `Opener` sets them between the building and the reading. Every iterator is now made in an opened epoch, with the generators lent.

**What lost.** To throw Lightning's first iterator away. A stream that can be read only once would lose a batch (`test_a_stream_that_can_be_read_only_once_loses_no_batch`).

**Test.** `test_lightning_needs_no_seed_to_keep_a_streams_order`.

**Cost.** Three more private methods of Lightning's loop are used. If a `setup` before the callback's has the loaders built, the first epoch still needs a seed. A restored loader has [one more limit](a-streams-own-generator-is-rewound.md).
