# An owner whose downlink was a little too slow held a round past its deadline

**Fixed.** PROMISE

**Found by** `scripts/checks/stragglers`, on real processes.

**How it showed.** The largest owner's downlink fell to 0.6 Mbit/s, where the deadline of 6 s needs 0.67. It kept its slices, and the round committed with everybody after 9.3 s.
That was 1 of 100 mixed faults. Of 10 such falls alone, two rounds took 7.5 and 8.6 s, and a third dropped a sound sender.

**Cause.** The planner saw no gain in moving the slices, as its forecast ends with the owner's own download, for which no round waits past the deadline.
[The earlier relief](pairs-cut-past-deadline.md) needed most senders to be waiting, and only the slowest were. The forecast also puts parts first on a link, where they really
wait among the owner's results. So their senders were given time without end, or none at all.

**Fix.** One waiting sender is enough if the owner's downlink has fallen, or if the deadline has passed and that sender has been given time. The owner is then relieved
if at the pace of the last 2 to 4 s it would miss the deadline, and others could have the parts sooner. Parts for a fallen downlink count as held up.

**What failed.** To relieve an owner at the deadline even after a late move of slices: cuts that are found one by one then held the round again.

**Tests.** `TestNoOwnerIsWaitedForPastTheDeadlineWhileFewSendersAreLeft`, `TestAnOwnerWhoseDownlinkHasFallenIsRelievedThoughOneSenderIsLeft` and `TestNoSenderIsDroppedForPartsThatWaitOnAFallenDownlink`.
With the fix, those 10 falls and 2 more took at most 6.6 s, and dropped nobody. No round of `scripts/checks/stragglers --faults 100` took longer, and none aborted. Nor did any of 45 with `--target`.

**Cost.** A dip of an owner's downlink in the second half of a round costs a resend more often. A stage whose only owner's downlink has fallen waits for it up to the last call.
