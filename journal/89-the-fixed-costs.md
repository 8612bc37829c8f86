# The fixed costs of a round

**Problem.** [Journal 59](59-steering-an-uplink.md#the-fixed-costs) left the hash before the first byte and the commit in every round, and `fast-16` and
`mixed-64` missed their bars. We had never seen where such a round's seconds go. So a throwaway build logged when each peer sent and got each frame.

## The timeline

These are seconds from the first hand-in: medians over the rounds from the third, of one run each on an idle machine of 32 cores, with
[the probes mended](88-where-the-time-went.md).

| | `fast-16` | `mixed-64` | `commonweal-640-small` |
| --- | --- | --- | --- |
| The last peer's first byte leaves | 0.04 | 0.14 | 0.49 |
| The slowest have sent 99% of their parts | 2.10 | 6.00 | 5.67 |
| The last part leaves | 2.13 | 6.23 | 5.73 |
| It arrives | 2.24 | **6.62** | 6.15 |
| The last result arrives | **2.59** | **7.08** | 6.36 |
| The conductor decides | 2.63 | 7.15 | 6.50 |
| The receipt is stored | 2.72 | 7.24 | 6.68 |
| The last trainer has its reply | 2.81 | 7.42 | 7.06 |
| Floor | 2.23 | 5.87 | 5.28 |

The 640 processes keep the machine 82% busy, so each of their steps waits for a core as well.

## The first byte

A hand-in is named by its hash, and every part carries that name. Hashing and checking 50 MB takes about 55 ms of a core, in which the slowest uplink idled.

| Option | |
| --- | --- |
| Hash faster | BLAKE3 is only half of the pass. The rest is reading and the check for NaN. Not built. |
| Name hand-ins at random, as with a target | The least code. But a receipt would no longer prove which data it counted, which the judge and the audit check, and a peer that restarts could not take up its own hand-in. Not built. |
| **Send under an alias, and name it later** (kept) | Owners set *previews* aside, and make parts of them when the sender says which hash the alias stood for. No tag, receipt or report ever has an alias. An input that fails costs only its bytes. |

The first byte now leaves after 0.02 s on `fast-16` and 0.05 s on `mixed-64`. The hash gets threads beside the one that sends, however few the cores.
Both kinds of run now inspect a vector with the same code. In the simulator, half of the seeds take up to 400 ms to inspect.

This helps a round that waits for an uplink, as the main job does. It does **not** help one that waits for a downlink, as `fast-16` does: no result can be made before the last name has arrived.

## The commit

The conductor planned the next step before it let the receipts go, which on `mixed-64` held them up for about 25 ms. They now leave first.

What is left is a report's way to the leader, the ledger's round trip, and the receipt's way back: 0.22 to 0.3 s.
[Committing beside the last bytes](35-the-commits-round-trips.md) would hide most of that, and would meet the bar of `fast-16`. We kept to the earlier decision, since
a receipt would no longer say who holds the result.

A peer reads its result back after the receipt, for 10 to 50 ms. It could do so while it waits. But a disk that damaged the file in
between would then reach a trainer, so we left it.

## Cold windows

There were none to be seen. On `fast-16` the slowest uplinks have sent a tenth of their parts 0.21 s after their first byte, which is their line's rate.

## The end of the round

The largest gaps were no fixed costs. In `mixed-64` the last part took 0.4 s to arrive, and at times a second, on a path of 0.1 s. The same happened to the last
result. Of all bytes 0.5% were lost and sent again, and among 4,000 thin flows some always lose their last frame. On `fast-16` the losses were all at the four
slowest uplinks, in the first two seconds of each round: **the senders overflowed their own buffers**. They tried for 7.5% more or above, even at the rate at which
their line had just been full, and saw the queue only two samples later.

We tried four changes, side by side on one machine. `mixed-64` had half its peers, rates and vector, and four runs of it kept the machine 75% busy. Each row adds to the one above.

| Medians of three runs | Half `mixed-64` | `fast-16` | Resent by its slowest uplinks, kB |
| --- | --- | --- | --- |
| As it was | 1.24, 1.25, 1.25 | 1.36, 1.32, 1.26 | 5,782, 509, 2,455 |
| No probes for the sake of weak owners | 1.29, 1.24, 1.22 | | |
| An empty frame after a flow's last, so that TCP finds the loss a round trip sooner | 1.24, 1.24, 1.24 | | |
| Steps of 1.5% near the uplink's limit; on `mixed-64` also no trials of downlinks in the last 1.5 s | 1.21, 1.20, 1.24 | 1.27, 1.21, 1.30 | under 90, under 30, 547 |

We kept only the small steps, as they remove a cause that we had seen. The empty frame is in commit `9a898e5`. In one run of the whole `mixed-64` it took 1.25 to 1.21, but
above it is within the noise. We did not time the pause in the trials by itself. The small steps are two more tuned constants. A step that followed from the buffer's depth would be
better, but a sender learns that depth only by overflowing it.

## The start

`last-owner-48` is ready 24 s after the lab begins, as in journal 59. On `fast-16` it is 5 s for the ledger and 12 to 15 s of rehearsal. The 640 peers need 75 to 129 s, since two
stages rehearse at a time, for up to 15 s. We changed nothing there.

## Where the bars stand

[Journal 99](99-where-the-bars-stand.md) has all these changes timed together, in turn with `b454166`. **`fast-16` and `mixed-64` still miss their bars**, and are
no faster than before. `commonweal-640-small` takes 1.24 to 1.27 against 1.20 to 1.22, and both commits miss its p99 of 1.5.

Earlier, with the previews but not the small steps, the whole `mixed-64` took 1.25, and `b454166` 1.20 just before it. `commonweal-640-small` then took 1.34,
and 1.62 at worst, on a machine that was 87% busy and whose host withheld cores. Without the previews it had taken 1.29 and 1.46.
