# Pacing and measuring

This design has been replaced: see [58](58-one-estimator.md) and [59](59-steering-an-uplink.md).

**Problem.** The prototype reached 1.2 x the floor by pacing each flow in the kernel from the *true* rates. The
product must learn the rates, and a paced sender sees neither spare capacity nor which end of a slow flow is slow.

Unless a row says otherwise, figures are single runs on 8-core virtual machines, so differences under 0.05 are noise.
"Half `mixed-64`" is that scenario with every rate and the vector halved, to fit such a machine.

## The design

- **One pacer per peer, in user space**, spends one budget for the uplink on all flows. It works on every system,
  and a flow with nothing to send leaves its part to the others. Kernel pacing was not built.
- **The conductor sets all rates**, four times a second, so that the flows through the tightest link end together.
- **Queues are the signal.** Every frame carries its sender's clock. A link is full when nearly all its flows are
  late by the same amount, and what it carries then is its rate.
- **A rehearsal** runs the round's own traffic with filler before the first step. There is no separate speed test.

Receivers' credits, the other design, is in [31](31-plan-or-credits.md).

## What went wrong, in order

| Seen | Cause | Change | After |
| --- | --- | --- | --- |
| `fast-16` at 1.52; a 200 Mbit/s downlink believed to be 578 | Bytes read by the receiver come in bursts after a loss. | Count what the senders' kernels have had acknowledged. | uplinks within about 3% |
| `stale-keep` dropped a healthy peer, at "0.2 Mbit/s" | Its one remaining flow went to the slow peer, and both ends were blamed. | A link needs witnesses, and a flow through a swamped link testifies no more. | nobody omitted |
| A 10 Mbit/s uplink measured as 8.4 | Acknowledging a 65 Mbit/s download took 1.3 Mbit/s of it. | Charge acknowledgements to the budget. | `volunteers-16` 1.14 to 1.10 |
| 16 even peers at 1.37, owners idle in mid-round | **BBR starves on short paths.** It allows two round trips in flight, so on a 5 ms path a 10 ms queue cuts a flow to under half its rate, and every result waits for that flow. | CUBIC under 30 ms, BBR above. | 1.21 |
| Ports "found" at 4 Mbit/s; `campus-48` regrouped only by round 3 (1.32, 0.76, 0.30) | The tail of a rehearsal looked like a queue, and a port's peers were blamed for it. | A port is suspect only while flows inside its site do not lag. | 0.18 from round 1 |
| `stale-keep` took 27.4 s | The fallen owner's downlink spent seconds on parts that had changed hands, stuck in senders' buffers. | Drop those connections. | 23.7 to 24.8 s |
| Half `mixed-64`: round 1 at 1.9 to 2.4, big downlinks believed at a quarter | With every uplink full, the owner that hears from all was blamed for them. | Ask uplinks first; expect a downlink to match its uplink. | downlinks 20 to 50% too *high*, round 1 still 2.1 |
| The same | Raises that traffic never tested went into the slices. | Cut slices by what a link has shown; fill a link only if the round needs it. | round 1 1.6 to 1.8, then 1.24 |
| In soaks, healthy peers were dropped at the deadline | An estimate that was too low paced its link, and so stayed true. One such link also slowed every flow, to end with it. | Never pace a member below what the deadline needs, nor spread a flow over more than a third of the time left. | see [17](17-repair.md) |

**Wrong guesses.** We first blamed the idle owners on the order in which a flow sends parts and results, and nearly
rewrote the pacer. A trace of every flow showed that only flows inside one site lagged. We then took the slow first
round for senders hitting one owner in step, and gave each flow a phase. That evened the flows out, but round 1 only
went from 12.8 s to 11.5: the estimates were the cause.

## The last percents

A 10 Mbit/s peer puts 52.9 MB on the wire for 50, which takes 42.3 s, and `volunteers-16` took 44.5. The trace showed its
uplink 2% idle: a sample of what it carried is good to only 3%, so the gauge left room. Now a full uplink is **steered by
its queue** (`throughput/brim.go`), which is held at 12 ms. The small and main stages are those of [31](31-plan-or-credits.md).

| Try | What happened |
| --- | --- |
| Hold 10 ms, and leave the gauge's raises on | The small stage went from 1.14 to **1.21**. Raises filled the buffer, and a packet lost near the end costs half a second. |
| Hold 6 ms, no raises | The main stage went from 1.15 to 1.13. But on a busy machine 4 ms of jitter passed for a queue, and uplinks stuck at 8.8 Mbit/s. |
| Hold 12 ms, creep up while it is shorter, drain it in the last second, and [CUBIC for thin flows](34-bbr-or-cubic.md) | `volunteers-16` takes 43.3 s, or **1.075**. `fast-16` took 1.41, 1.29 and 1.34. |
| Steer only in steps of over 4 s | `fast-16` takes 1.31, 1.31 and 1.32, which is no better than the baseline (1.33, 1.31, 1.26). |

A sender that wakes late may now catch up on 25 ms instead of 6. We could not measure a gain from that alone.

Under faults, `owner-dies` took 46.2 and 46.9 s in its second round, and `stale-keep` 23.6 and 24.1 s. Half
`mixed-64-faults` had medians of 1.49 and 1.53, against 1.42 in one run from before, mostly in the rounds between faults.
Other changes lie between those builds, so this may or may not be a cost. One run of `mixed-64`, on a host that was short
of CPU, began with 12.2, 9.7 and 9.3 s before it settled at 7.1; we did not find out why.

## CPU

640 peers on one machine made a million context switches a second, about ten for each 16 KB frame. Any ordinary
system call after a sleep wakes Go's monitor thread, which then polls. One stage of 80 peers, 6.25 MB, on 6 cores:

| | CPU s a round | Switches a round |
| --- | --- | --- |
| ordinary calls, 2 threads a peer | 18.8 | 789,000 |
| `internal/quick`: reads and writes that the scheduler is not told of | 15.1 | 397,000 |
| and 1 thread a peer, which the lab sets when crowded | 12.9 | 266,000 |

Go's timers and the reports' system calls woke that thread too. With a timer that is a file, and quick calls for those,
160 peers on 8 cores make 607,000 switches in 6 s instead of 903,000. Their CPU time hardly changed.

The price: a chunk that is not in the page cache holds its thread while the disk works.

## What it costs

A rehearsal takes up to 15 s a stage, two stages at a time: 25 s from start to ready for one stage, 75 s for 640
peers. A trainer need not wait for it, but its first round is then slower.

## A slow start behind shared ports

The last benchmarks showed `campus-48` slower than the baseline in two runs of three: medians of 8.2, 5.4 and 8.3 s, against 5.4, 5.5 and 7.3.
The slow runs had "found" 149 and 174 slow paths, the first of them in the rehearsal, and the fast one and the baseline none. Those that we read
all have an end on a campus, so we suspect its port. Both runs were back at 5.3 s in round 6, which is about when a path is forgotten. We suspected the newest
change to blame ([17](17-repair.md#the-same-cut-in-linked-groups)), but the build before it did the same in two runs of four, with 289 and 477 paths,
and one of those was still slow in round 6. Which earlier change began it is not known, and **it is not mended**. The thing to try is to
believe no slow path while a port on its way is full.
