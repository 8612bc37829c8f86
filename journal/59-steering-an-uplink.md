# Each sender steers its own uplink

**Problem.** The leader steered every uplink by its queue, from reports that were half a second old. It took jitter, a longer
route and a household's upload for queues of our own, and slowed down until they went, which they never did. Told the
true rates and left to TCP alone, a prototype lost 6 to 13% on `volunteers-16`, and left a household as little as 3% of its line.
So an uplink needs a fast loop, and its peer has the evidence first. Figures are taken as in [58](58-one-estimator.md).

## The design

`pacing.Uplink` sets one budget, four times a second, and the leader only says how to divide it.

- **It speeds up until about 12 ms of queue stands**, so that the line is never idle.
- **Undelivered bytes set the rate back** to what the line carries, if a long queue or lasting losses bear them out.
- **A delay alone only trims the pace, and is put to a test.** If sending 15% less brings no more bytes out than go in,
  the queue is not ours, and becomes the base from which the next is measured.
- **Against other traffic it takes a fixed share**, 55% of the line, or 15% with `--give-way`. A paced sender would starve a
  household, and one that kept its queue short would be starved. The share is also the test: a queue of our own goes, a longer
  route's delay stays just as it was, and only other traffic makes a queue that shrinks and comes back.

## What went wrong

| Seen | Cause | Change | After |
| --- | --- | --- | --- |
| In `attrition-80`, the 10 Mbit/s uplinks sent 18% of their bytes twice. They believed in 12.8 Mbit/s, and so in a household. | A full buffer's queue cannot grow, so it no longer says by how much the rate is too high. And TCP sent again outside the budget. | Lasting losses set the rate back, and what is sent again is charged. | 3% |
| One sample said 22 Mbit/s on such a line. | A closed connection cannot be asked, and we counted all that had been written to it as delivered. | It keeps its last counts. | |
| A line of 447 Mbit/s with 5 ms of jitter was held at 50 to 110. | Packets that wait for each other make a delay that grows with the rate. It reached the 12 ms, and the sender settled there, with too small a trim ever to test it. | Far from the rate at which the line was last full beyond doubt, it takes 30 ms more to believe in a queue. | 331, and never full |
| A policed line of 97 Mbit/s lost up to 45%. | We had asked for overdue bytes besides, to tell our own losses from other links'. TCP mends a policer's too quickly for that. | Losses are ours if most flows have some. | |
| Bursts of noise cut the rate by 12% each, until it passed for a household. | Two samples with losses were enough. | It takes three, or two heavy ones. | |
| `household-16` had one round of 1.8 to 2.6 in every run. | The share was given up after a minute, to try the whole line. At a few frames a sample, noise then ratcheted the rate down to 1 Mbit/s. Once a first sample with next to nothing in it set the rate to zero. | The share lasts while the queue comes and goes. A shortfall of one frame is none, and no sample takes more than 30% off a share. | worst 1.18 |
| In `stale-keep`, the round of the fall took 27.9 s, against 24.4 before this design. | The fallen line passed for a household's, and then kept being tried at twice its rate, for having been twenty times as fast. | Bytes that wait far longer than the queue mean no household. Each time that the line meets the same limit, it is tried more gently. | 25.0 s |

We ran the first change in steps, on six such uplinks among 22 owners, twice each. They lost 3.5 to 4.8% before it, 2.3 to 4.5%
when losses set the rate back, and 1.5 to 2.3% when they were charged as well. The rounds took the same time. The gain is in
what [the estimator no longer believes](58-one-estimator.md#what-the-recordings-showed-of-ours).

## The kernel

Flows are paced already, so TCP should only stay out of the way, and neither kind always does.

- **Reno has taken [CUBIC's place](34-bbr-or-cubic.md)** on short paths and thin flows, as CUBIC takes jitter for a queue. It also serves
  wherever the round trip has doubled, since BBR allows only two of its shortest in flight.
- **Between rounds every long connection has BBR**, which keeps its window through a pause.
- **BBR is restarted every 8 s.** After ten it all but stops for 200 ms and a round trip, to time its path. A recording of half `fast-16`
  showed several flows at a fiftieth of their rate in every round, and each result waits for all its parts. Half `thin-paths-40` went from 1.41 to 1.22.
  Half `fast-16` lost its stalls and gained nothing, which led us to the last chunks, below.

## The fixed costs

A round of half `fast-16` has a floor of 2.23 s, of which 2.0 are bytes, and took 3.0.

| Cost | | Now |
| --- | --- | --- |
| Cold windows | See above. | Flows are at their pace in the first quarter second. |
| The last chunks | A flow was paced at what it had left over the time left, so the last few crept out. | It keeps its usual pace if its links have room. Two runs took 1.23 and 1.33, against 1.35 in five of five. |
| Hashing before the first byte | 0.07 s with 16 peers on 8 cores, and 0.7 s with 80. | **Not taken out** until [89](89-the-fixed-costs.md#the-first-byte). A hand-in is named by its hash, and the same pass refuses a NaN before it can cost the stage a retry. |
| The commit | 0.2 s from the last whole result to the replies: a report, the ledger's round trip, and the receipt's way back. | **Not taken out.** [35](35-the-commits-round-trips.md) has what was tried. |
| The start | A rehearsal went on while any link showed more, even a downlink that nothing would need. | It ends once the round's length and the owners' links are steady. `last-owner-48` is ready in 25 s, against 44 just before and 49 at `b454166` (one run each, the first on 32 cores). |
