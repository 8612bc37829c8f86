# An export of 50,000 tensors cannot begin a run

**Open.** PROMISE

**How it showed.** `init --weights` refuses it: "a record of 22437682 bytes is too large for the ledger" (K107).

**Found by** a model reading the project's own records.

**Cause.** The run's settings describe each tensor, and have the bound of a record that passes through Raft's log. They never do.

**Fix.** None yet. With that bound lifted, three coordinators committed a step, but the archive had no checkpoint after 90 s. By reading, `orderArchive` sends it the whole description in every order, and must leave that out first. So the refusal stays.

**Test.** `test_a_run_begins_from_an_export_of_50_000_weights_with_their_moments`, marked as expected to fail.

**Cost.** None so far.
