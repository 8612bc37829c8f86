# Where a short round's processor time went

**Problem.** Since `b454166`, `commonweal-640-small` had gone from 1.22 to 1.26 times its floor and `mixed-64` from 1.20 to 1.26,
and they took [23% more processor time](62-one-planner.md#results). Nobody had profiled that. We had four suspects: the pump's pause after
a long reduction (`e6b77ac`), the peers' own pacing loop, a leader that builds its links and its forecast twice, and its sorting of all peers for probes.

## The profile

We ran every eighth peer of `commonweal-640-small`, as one stage of 81, for six rounds under `perf record -g`. The machine was
busy with other work, so only the processor's seconds count.

| Seconds in the rounds | `b454166` | `ed856a2` | Mended |
| --- | --- | --- | --- |
| Peers and coordinators | 105 | 133 | 113 |
| of that, encrypting | 1.9 | 4.1 | not read |
| The emulator | 55 | 88 | 61 |
| Megabytes sent in a round | 1,106 | 2,229 to 2,849 | 1,028 |

All four suspects were innocent. The whole conductor takes 3% of the time, and the pacing loop does not show. But
encrypting had doubled while averaging had not, so the peers were sending bytes that were no chunks. **They were probes.**
The old conductor probed only while the slow uplinks had 8 s to go. The new one took any owner's uplink that had never been full
to be worth knowing, at any time. So three gigabit links were always full of filler, in front of the results and acknowledgements that the round waited for.

## The mend

A probe has a price, and knowing more of an owner is worth it only if the round is short of owners, or is long enough to hide it.
That is one condition in `usefulRate`. These are single runs from round 3, in turn on an idle machine of 32 cores.

| Median, worst; the peers' seconds | Before | After |
| --- | --- | --- |
| `commonweal-640-small`, 6 rounds | 1.43, 1.65; 985 | 1.29, 1.46; 761 |
| `mixed-64`, 6 rounds | 1.30, 1.45; 485 | 1.26, 1.31; 386 |
| `fast-16`, 9 rounds, which has no room for filler | 1.24, 1.28; 126 | 1.26, 1.28; 103 |

It cost the simulator's rough story 0.03, so a round now also counts as short of owners if one of them needs a quarter of it for its own vector.

## What we left, and what we took back

- Reading the connections four times a second takes 5.5 s in place of 3.1. We put that down to the one butterfly, in which each member has twice as many owners as in linked groups.
- Choosing the next flow to send on is 4% of a peer's time, as it was. The rest is spread thinly over waking up, system calls and TLS.
- The leader's second forecast and second set of links are about 0.3% of all. We left them.
- **The pump's pause is gone.** It was a guess, and we tried to prove it on `target-64`, in the round of the largest owner's death. That took 29 s with the pause,
  23 s with sending always first, and 18 s with neither. The disk was throttled, and the first two runs shared the machine, so this does not show harm. It shows no gain either.
