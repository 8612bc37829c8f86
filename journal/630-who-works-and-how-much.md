# Who works in a step, and how much

The leader deals every cell when a step opens ([530](530-the-new-step.md)). So it must guess who will be there, how fast each is, and when to give one up.
These rules are in `pipeline/crew`, `step/deal.go`, `step/pace.go` and the conductor's `stall.go`.

## Who is dealt

A step opens at each stage's first request, when most trainers have yet to ask. It is dealt to those who came in time for the step before, or to all if nobody did.
One that is still missing 2 s and a quarter of a step after half of its stage has rate 0, sheds its cells, and is not expected next time. With overlap that clock waits until the step before is counted.

At first the step ahead went by arrivals alone. At a run's start nobody has arrived for anything, so step 2 went to the first two or three of each stage, and took 27 s where calm ones take 7.
It now also counts on whoever the oldest step does.

A replica without cells hands nothing in, so it did not vote, and a tie that waited for its word stood for ever. It now votes by the sketch in its request.

## Shedding

| Tried | Result |
| --- | --- |
| Rates by a trainer's last two tasks | On a loaded machine `real-job-32` had 234 yields in 7 steps, of up to 374 cells. Rates are now smoothed over 3 s. |
| Shed the lowest numbers | Half of a real step is under way at once, so begun passes were thrown away |
| Shed those that come last, and nothing that a slower stage hides | Better, but a taker gets them all at the end of the step |
| **Keep what is begun, and shed a run of the rest** | As good, and a newcomer can begin at once |

The last three in the timed simulator, which `e0eee717` has, as microbatches a second in the real job. Each is one seed, and the two pairs have different lengths.

| | 60 steps: lowest | last | 100 steps: last | a run |
| --- | --- | --- | --- | --- |
| Trainers slow down, 10% a minute | 48.6 | 48.9 | 49.3 | 48.8 |
| Uplinks collapse unnoticed, 3% a minute | 43.6 | 47.4 | 43.9 | 45.1 |
| Rates are wrong by up to half | 45.6 | 47.1 | 44.8 | 46.1 |

Calm, it has 54. So **uplinks that collapse unnoticed still cost a sixth**. In `lab sim` one worker of four with a tenth of its uplink makes a step 1.55 times as long, where 1.33 is the loss of its share.

Cells that are shed or repaired go to the takers so that all would end together, and not by rate alone. A worker that comes after the deal gets its share if that gains a second.

## Whose word buys time

My wrong guess, three times over, was that a rate can set a timeout. A trainer that hangs with its heartbeat going reports an ever lower one, so every limit that was "three of its microbatches" ran away from it.
In `worst-moments-48` a freeze of 40 s held one step for 31 s, and in the simulator a lone trainer held one for as long as it hung.

- A seat's stall is now also bounded by the time in which the finished ones could do all its cells. Its fence then holds for the later step too.
- A step's patience goes by the rates of its last movement, and one peer's word gains it ten deadlines at most.

Rates err the other way too. Behind one slow relay a sound worker was fenced in most steps, so a seat now also has three microbatches at the pace that the finished ones have shown.
And a step is not overdue while parcels arrive, up to ten deadlines. That does not mend links that are overrated 200 times: of three such simulated swarms two still abort, and the third has 23 fences.

## Swallowers

A worker that says that it only waits looks like all its neighbours. But they count the parcels that they have had. After 8 s in which nothing moves or is queued, the seat that has had the most more than it has passed on is fenced.
A neighbour may be denying them, so at the step's next stall it is that one's turn. A step that trickles for twice its patience has the same done. If nobody could take over, the abort names the suspect.

Only a step that commits gives strikes. The second benches a key for 2 steps, and the fifth for 16, and four sound steps take one off. Under `009f696a` an honest peer with hiccups sat out up to 522.
A key that is always bad thus costs one repair in 17 steps. The bench is in the leader's memory only. Probation, for spoilt steps, is stored as before.

## Noticing a death

Every death cost 3 s before its repair began, and a late one 10 s in all, as the repairers upload again. The conductor already learns how many silences turn out to be deaths.
Where that is over 85%, and the peer has had no hiccup lately, 1.1 s of silence is now enough for a fence. A calm run starts at 80%, so there a hiccup of 2 s is still free.
I reckoned that a wrong guess costs about twice what a right one saves, which would break even at 70%.

## Measured

Real processes on `8bffccb8`, one run for each seed. Six ran at once on 32 cores, which were two thirds busy. Under 1% of the packets were late, but for 5% in one run of `polite-12`. No step of a finished run aborted.

| | Seeds | Wanted | Measured |
| --- | --- | --- | --- |
| `worst-moments-48`: the longest gap | 2, 3 | 20 s | 19.3, 18.3 s, with 1% redone and all working. A third run was cut off after 30 of 36 steps. |
| `churn-42`: goodput over 38 steps | 1, 2, 5 | 75% over 60 | 78%, 76%, and **about 63%** by the times of 35 steps, as that run was cut off unjudged |
| `polite-12`: the longest gap | 1, 2, 3 | Twice a calm step | 10.7, 10.4, 10.3 s, where the median step takes 7.4, 6.8 and 7.5 |
| `one-slow-computer`: the same | 1, 2, 3 | Twice | 3.0, 3.0, 3.1 s, where steps take 3.0 |

On a loaded machine, with earlier builds, seed 5 of `churn-42` had 72% over 30 steps. Its calm step took 12.3 s there, and 13.2 s on `009f696a`.
Its worst steps follow plans that idle or move peers amid the deaths: a moved peer misses a step, and one stage was down to three workers. Quicker noticing was not measured by itself.

In two runs of `one-slow-computer` the judge found that the slow peer never got step 1's result. It is a member of weight 0 there, by the conductor's word, and its trainer has no reply for that step. Either such a seat should be no member, or the judge should not want a result for it. That is open.

## What is left

- A replica with wrong weights always taints its step, even if the others' requests show that before any task. Clearing a sketch only beside a second one would spare that abort.
- A peer that only the leader cannot hear is fenced after 8 s, though its round drops it after 3.
- In a stage of two, a worker whose link falls sheds nothing until the other has finished.
