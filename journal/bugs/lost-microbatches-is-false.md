# `lost_microbatches` omitted those that a trainer had given up

**Fixed.** WRONG

**Found by** a model testing the core from outside.

**How it showed.** A stage ran out of memory in 5 of 12, and both receipts said 0.

**Cause.** The station counted answered tasks.

**Fix.** An answer says `lost`, and the receipt counts the members' sets. See [the rule](../330-one-batch-for-all-stages.md).

**Tests.** `TestASumHasOnlyWhatTheTrainerHasCounted`.

**Cost.** Such a microbatch is tried a second time.
