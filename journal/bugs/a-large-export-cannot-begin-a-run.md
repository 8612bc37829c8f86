# An export of 50,000 tensors could not begin a run

**Fixed.** PROMISE

**How it showed.** `init --weights` refused it: "a record of 22437682 bytes is too large for the ledger" (K107). With that bound lifted, the archive never had a checkpoint.

**Found by** a model reading the project's own records.

**Cause.** The run's settings describe each tensor, and had the bound of a record that passes through Raft's log. They never do. And every order to an archive carried the whole description.

**Fix.** The settings have no such bound, and an archive gets them without the description.

**Test.** `test_a_run_begins_from_an_export_of_50_000_weights_with_their_moments`.

**Cost.** None.
