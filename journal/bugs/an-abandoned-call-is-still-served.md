# The peer served a call whose trainer had hung up

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes, after [the fix for Python](an-abandoned-hand-in-reads-the-next-batch.md).

**How it showed.** A Go trainer's call timed out while its peer was paused, and it wrote its next batch into the same file. In 3 of 10 steps that batch, of 2 samples, committed with the first one's weight of 100. A `save` could likewise have stored a later state under an earlier step.

**Cause.** The peer took the file to be what the request had meant, though nobody waited for the reply any more.

**Fix.** Once an input has been read, and its checksums or its digest fix its bytes, the peer asks the system whether the caller has closed the connection. If so, the input does not count, and no state is written. The trainer may hand in again.
A caller that has only shut down its writing is served as before. The Go client returns only once its connection is closed.

**Tests.** `TestAnInputCountsOnlyIfItsTrainerIsThereOnceItIsRead`, `TestAStateIsSavedOnlyIfItsTrainerIsThereOnceItIsRead`.

**Cost.** Two system calls for a hand-in. A trainer that dies before its input has been read is not counted, and its stage waits for it as for any late one. With a target, parts that had left by then cost the stage a retry.

**What failed.** A warning in the documents. The check, an empty write, was tried on Linux only.
