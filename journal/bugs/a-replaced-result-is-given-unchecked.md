# A result or a state whose file had been replaced was given out unchecked

**Fixed.** WRONG

**Found by** a tester of [the read-only results](result-files-are-writable.md), on real processes.

**How it showed.** A running peer's result file was removed, and another written under its name, as a restore or a sync tool may do. The peer named that file in every reply. The Python client noticed by `result_sum`, but asking again never mended it.

**Cause.** The peer checked the bytes through its own handle, and asked of the name only whether it existed.

**Fix.** The name must lead to that very file. Otherwise the trainer is given a fresh copy, as for one that was deleted.
A saved state had the same flaw, and `catch_up` gave its trainer the other bytes. The peer now reads such a file anew before it offers it.

**Tests.** `TestAResultFileThatIsReplacedUnderItsPeerIsNotGiven` and `TestAStateFileThatIsReplacedUnderItsPeerIsNotLoaded`.

**Cost.** One more system call for each reply.

**What failed.** Nothing.
