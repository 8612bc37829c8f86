# A second Ctrl-C leaves torchrun's workers

**Open.** PROMISE

**How it showed.** A trainer under `torchrun` that was slow to end outlived the volunteer.

**Found by** a model testing `publish` and `volunteer` from outside.

**Cause.** `tether` kills one process group, and torchrun gives each worker a session.

**Fix.** None has been tried. It needs a supervisor that adopts the script's orphans and outlives the volunteer.

**Test.** `TestAWorkerWithItsOwnSessionEndsWithItsScript`, marked as expected to fail, shows the cause without torchrun.
