# A coordinator whose disk was full died of a raw panic

**Fixed.** CRASH

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Both processes exited with "failed to save snapshot", or at a start with "failed to read WAL, cannot be repaired", and a stack. Nothing spoke of the disk. No receipt was lost.

**Cause.** The supervisor took a crash for one of the files only if etcd's storage was on the stack. In these, the write has already returned its error.

**Fix.** It knows etcd's words for a failed read or write too, says that space may be lacking, and starts the worker again. If the disk is still full, that [waits for room](a-full-disk-ends-a-coordinator.md).

**Test.** `TestOnlyTheLedgersFilesExplainACrash`.

**Cost.** Those words must be checked when etcd's version changes.
