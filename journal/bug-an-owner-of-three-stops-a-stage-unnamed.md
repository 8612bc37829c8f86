# An owner that reports no progress stops a stage of three

**Open.** SECURITY, STUCK. Only that nobody was named is fixed

**Found by** a tester of security.

**How it shows.** One owner of three reports a wrong epoch, or no progress. Most steps abort at their hard end, until it is revoked. It was seen with deadlines of 2 s and of 10 s. No average is wrong, and nothing is lost.

**Cause.** The commit needs that member's disk. The round would drop it for that, but often the hard end comes first.

**What is fixed.** The receipt and `status` blamed links and free space. If some members had the result on disk at the hard end, but too few, the abort now names the others.

**Tests.** `TestAnOwnerOfThreeThatReportsNoProgressAbortsNoStep` is expected to fail. `TestAnAbortForLackOfDisksNamesWhoHasNotKeptTheResult` shows the name.

**What was not tried.** To drop it sooner. A sound owner whose reports are held up looks the same, and would lose its step, which would then be on two disks.
