# A refused trainer is served once another edition is coming

**Open.** PROMISE

**Found by** a model reading [the project's records](../266-checking-the-poll.md) (K99).

**How it shows.** The audit's `editions-archive` saw its save taken too.

**Not tried yet.** Serve a trainer only while it is admitted to the step's edition.

**Test.** None.
