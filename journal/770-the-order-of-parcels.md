# The order of parcels

**The problem.** [One scheduler](682-one-scheduler.md) left the real job at 10 to 13 s a calm step, with uplinks two thirds busy, and its constants changed nothing that could be measured.

## Method

A throwaway build logged every parcel, task, grant and connection of each peer. The swarm was `real-job-32` at half its sizes and rates, with the best known placement, and uncoded bytes of the coded sizes: 111 kB forth and 71 back.
Its fullest stage's links need 7.7 s a step, with every bit of them in use. A figure is the mean of four steps of one run, on twelve cores of a shared machine. Runs with over 0.2% late packets are left out, unless it says so.
Beside it ran a fluid simulator of the same swarm, with links at 91.5%, the same deal, and no TCP.

## Where a step went

| Of a step of 10.4 s | s |
| --- | --- |
| The fullest stage's links | 7.7 |
| The deal gives some worker more than its part, as lines are believed at 76 to 105% of their rates | 0.3 to 0.9 |
| That worker's link stands idle, or is under its limit | the rest |

A microbatch's trip took 6.6 s: **4.4 in outboxes**, 1.2 at trainers, 0.6 in sockets and routers, and 0.35 of distance. An outbox was in order of arrival, so each gradient waited behind all the activations that had piled up.
While a sender had a backlog and no grant, its receiver's downlink was 83% busy in the median, and 90% during a round. While it waited for TCP, 75% and 93%.

With the planner's own placement the step took 11.4 s, and one stage's trainers alone needed 8.9 of them.

## What is kept

**The oldest microbatch leaves first.** All stages take microbatches in one order, so its rank is the age. That gave 9.6 s, and 9.5, 9.6 and 9.5 with wider windows.

**Each neighbour is assured the rate that the deal asks of the pair**, and only the rest goes by age. The simulator showed why:

| Simulated step, s | No path caps | With them |
| --- | --- | --- |
| By age alone | 9.1 | **10.8** |
| The same, with three open steps and no window | 9.1 | 10.8 |
| Equal turns | | 8.9 |
| Turns in proportion to the pairs' bytes | | 8.6 |
| The same, with twice the weight for gradients | | 9.1 |
| Those shares as fixed rates | 12.6 | 12.5 |
| **Those shares assured, and the rest by age** | 8.4 | **8.3** |

By age alone no link was over 86% busy, however deep the queues. A narrow pair needs its sender's uplink all the time. Each burst to another neighbour is time that it cannot make up.
The product assures shares only on the uplink. In the station's test of a capped path, a step takes 22.4 s in place of 28.3, where 20 are needed.
**On real processes its gain is not shown.** That placement's worst path is two thirds full, and the three runs with tighter caps were spoilt by other work on their cores.

**An estimate must stay low for 1.5 s before a worker's rate follows it, and filler is not counted as a round.** Runs with 1 to 2% late packets took 12 to 13 s a step, and the leader moved cells 9 to 24 times in each.
One uplink was believed at 43% for a second while it was sending at 100%, and its worker gave up 107 cells. Other rates slid to a third within 5 s on steady links, which fits a probe's filler being charged as a round's bytes.
Filler now also waits for any parcel that can leave. The gain of these by themselves was not measured.

## What gained nothing

Each is one run, with the oldest first. Runs with equal settings differ by 0.3 s.

| | Step, s | Sent again |
| --- | --- | --- |
| Windows of 3 and 4 trips in place of 2.3 | 9.6, 9.5; 9.5 | 1.8% |
| Grants 1.3 and 10 times as large | 10.6, 10.2 | 2.1%, 2.9% |
| A grant may be saved up for 80 ms in place of 15 | 9.6 | 2.3% |
| And fills the whole downlink | 10.3 | 2.4% |
| And a round has three quarters of a link | 9.9 | 2.1% |
| Turns in proportion to bytes, and grants likewise | 9.9 | 1.8% |
| Assured shares on both links, and a round held to 60% of a downlink | 9.2 | 1.9% |
| And BBR on every long path, restarted less often | 9.5 | 2.3% |

## Wrong guesses

- **Paths' caps are not the main loss of packets.** Flows lose 0.5 to 1.2% while their receiver has no round, and 1.3 to 2.7% while it has, as the round's pace and the grants both count on the same downlink. One pair at its cap did lose 8 to 18%, and the estimator never found that cap: it wants a delay of 150 ms, and the buffer holds 50.
- I took trainers for the bottleneck, at 90% busy. That figure included the time in which their outputs were coded.
- Eight such swarms on one machine of 32 cores starved each other, at 24 to 42 s a step.
