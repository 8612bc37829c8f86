# A second Ctrl-C leaves torchrun's workers

**Fixed.** PROMISE

**How it showed.** A trainer under `torchrun` that was slow to end outlived the volunteer.

**Found by** a model testing `publish` and `volunteer` from outside.

**Cause.** `tether` kills one process group, and torchrun gives each worker a session.

**Fix.** Each start of a script gets a random mark in its environment. The shell that outlives the volunteer also kills whatever has inherited that.

**Test.** `TestAWorkerWithItsOwnSessionEndsWithItsScript`, which shows the cause without torchrun.

**Left.** It needs Linux's `/proc`, and misses a process that leaves the group and also clears its environment.
