# A result's file was called read-only, and was not

**Fixed.** MINOR

**Found by** the check of the promises.

**How it showed.** The file that a reply names had mode 0600. A trainer of one's own that mapped it for writing, and scaled it in place, changed its peer's copy without an error.
The peer found the damage before it gave the result out again, and fetched it anew.

**Cause.** The store never changed the mode with which it had made a file.

**Fix.** A result, decoded or not, has mode 0400 from when it is made. The peer writes through the handle that it keeps, and after a restart lifts the mode only to get a new one.

**Tests.** `TestATrainerCannotWriteToAResult`. Two tests that damage a result now lift its mode first.

**Cost.** One more system call for each result. Modes do not bind root, and some file systems have none.

**What failed.** Nothing.
