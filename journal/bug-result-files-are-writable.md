# A result's file is called read-only, and is not

**Open.** MINOR

**Found by** the check of the promises.

**How it shows.** The file that a reply names has mode 0600. A trainer of one's own that maps it for writing, and scales it in place, changes its peer's copy without an error. The Python client maps it privately.
The peer finds the damage before it gives the result out again, and fetches it anew.

**Cause.** The peer opens its results for writing again after a restart, to mend them, and never changes their mode.

**Not tried.** Mode 0400, lifted for that moment, should do. The tests that damage results must then lift it too, which shows only in a run without root.

**Test.** `TestATrainerCannotWriteToAResult` is expected to fail.
