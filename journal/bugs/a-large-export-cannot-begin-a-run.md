# An export of 50,000 tensors cannot begin a run

**Fixed.** PROMISE

**How it showed.** `init --weights` refuses it: "a record of 22437682 bytes is too large for the ledger" (K107).

**Found by** a model reading the project's own records.

**Cause.** The run's settings describe each tensor, and had the bound of a record that passes through Raft's log. They never do. With only that bound lifted, the archive had no checkpoint after 90 s, as every order to it carried the whole description.

**Fix.** Settings have no such bound, and an archive's orders leave the description out.

**Test.** `test_a_run_begins_from_an_export_of_50_000_weights_with_their_moments`.

**Cost.** None. That test trains only one of those tensors.
