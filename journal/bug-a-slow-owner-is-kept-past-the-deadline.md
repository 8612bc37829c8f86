# An owner whose downlink is a little too slow can still hold a round past its deadline

**Open.** PROMISE

**How it shows.** In `scripts/stragglers`, 1 of 100 single faults overran by more than a second. The largest owner's downlink fell to 0.6 Mbit/s, where the deadline of 6 s needs 0.67.
It kept its slices, and the round committed with everybody after 9.3 s. Of 20 pairs of faults, one took 7.2 s.
With a target, an owner whose uplink had fallen, though the estimator had not seen that, was given time for its own repair, and dropped after 8.8 s.

**Cause,** by reading. Members whose parts wait for an owner are given time, and an owner is blamed only once they are due. [The earlier relief](bug-pairs-cut-past-deadline.md) needs most of its senders to be waiting.

**What was tried.** To judge the owner by when it would finish at its present pace. That mends it in a script, but not this case.
The next thing to try is to relieve such an owner at the deadline, whatever time its senders have, if the planner finds that the others would be quicker.

**Test.** `TestNoOwnerIsWaitedForPastTheDeadlineWhileFewSendersAreLeft` is expected to fail.
