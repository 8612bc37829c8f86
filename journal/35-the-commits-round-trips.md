# Where the commit's round trips go

**Problem.** After the last member holds the result, its digest goes to the conductor, the receipt goes to a majority of
the ledger, and then to the members. That is 0.22 s on `fast-16`, a tenth of its floor, and 0.3 to 0.4 s with peers in
Singapore. The swarms are those of [31](31-plan-or-credits.md).

Two other round trips are already out of the way: the next schedule travels with the receipt, and
[aborts are not stored](17-repair.md#aborts-are-not-stored). For the rest, the small stage, on one machine in turn:

| | Storing, ms | From the last holder to the last reply, ms | Ratio |
| --- | --- | --- | --- |
| **after the last byte; three coordinators, led from Virginia** | 93 | 293 | 1.12 |
| led from Tokyo | 146 | 411 | 1.15 |
| one coordinator, which survives nothing | 2 | 258 | 1.10 |
| beside the last bytes | 93 | 165 | 1.09 |

So most of it is the way to the farthest peer and back, and not the ledger.

## The rival: commit beside the last bytes

It is in commit `fddcedf`, as `TRIAL_COMMIT=early`. The conductor stores the receipt as soon as three keepers have one
digest on disk, if nobody seems more than 0.75 s from the end. A peer that gets the receipt early finishes the step first.
It is safe, since a peer gives its trainer only bytes that have the receipt's digest.

| | After the last byte | Beside it |
| --- | --- | --- |
| `fast-16`, 32 cores | 1.24 to 1.36 | 1.25, 1.24 |
| small stage | 1.14, 1.12 | 1.09, 1.09 |
| main stage | 1.13 | 1.13 |

It is the faster design, by 0.1 to 0.3 s, and we did not keep it. That is at most 0.6% of a round of the main job, and on
the main stage it did not show. For it, a receipt would rest on three digests instead of everybody's, and would no longer
say who holds the result, which fetching and the stages' states rely on. A run with rounds of a few seconds would choose
otherwise. The rival was never run with faults.

Moving the lead to the best-placed coordinator would save 0.1 s after a failover. It was not built.
