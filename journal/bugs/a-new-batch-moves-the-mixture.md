# A new batch size moved a data-parallel mixture's rows

**Fixed.** WRONG

**Found** by a model running the ready trainer as an organiser would.

**It showed** as a source that was due at 62,000 tokens, and began at 19,251.

**Cause.** All past steps were counted at today's size.

**Fix.** Rows go by the weight that the ledger has counted: [entry 1041](../1041-the-ledger-counts-the-data.md).

**Test.** `test_a_new_batch_leaves_a_data_parallel_mixture_where_it_is`.

**Cost.** One more local request for each batch, in a mixture of several rows.
