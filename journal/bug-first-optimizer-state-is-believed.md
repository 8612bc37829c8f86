# With `init --weights`, all but the weights of the first state rests on one seat's word

**Open.** SECURITY, WRONG

**How it shows.** The seat that makes a stage's first state keeps the organiser's weights, and adds a momentum of its own. All others load it, and the first step then moves the weights wherever it likes.
It can also choose new adapters' values. And if it commits step 1 alone, peers that come later may take its state of that step without ever loading the first.

**Cause.** Only a trainer can make a state from the organiser's file, and only one does.

**Tried.** [Digests](bug-first-weights-are-not-the-organisers.md) now cover the weights. They cannot cover the rest: the ledger does not know what an optimizer makes of a file, and adapters begin at random.
To ask two keys for the same bytes would stop a stage of one, and every run with adapters. Not tried: each trainer could keep its own new optimizer at step 0, where the file has no state for it.

**Test.** Python: `test_a_run_begins_with_no_optimizer_state_that_the_organiser_did_not_give`, expected to fail.
