# The archive deleted the results that would have checked a lone replica

**Fixed.** WRONG

**Found by** a tester of ties and states, on real processes, in two ways.

**How it showed.** A replica had one mishap while it was alone, and was gone or revoked 35 steps after the last agreement. The archive still had an agreed state, but not the results since,
so the next volunteer was given the wrong state. It took only a restart of the archive, or replicas whose files differ.

**Cause.** The archive kept those results only while the census named its very snapshot as the last agreed one. A census from before its first report does not, nor one that prefers another key's bytes.

**Fix.** The archive decides by itself. It keeps the results since its own last agreed state until its newest is 128 steps later: the 96 of the promise, and the 32 by which its own may be older than the last agreement.

**Test.** `TestTheResultsThatCheckALoneReplicaStayThoughTheAgreedStateIsSpare`.

**Cost.** Beside a lone replica, the archive's disk has up to 32 more results than before, and among unlike machines up to 128. States of 256 MiB or more are exempt, as before.
