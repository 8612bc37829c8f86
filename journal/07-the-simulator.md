# 07. The simulator

## The problem

The member and the conductor had run on real processes, but had never met a fault. The lab gets through a few
faults a minute and cannot repeat one. We wanted the rare meetings (a takeover during a plan change, a restart
between a sync and a commit) by the thousand, and each again on demand.

## What it is

`swarmweave lab sim` drives the real member, conductor, pacer, slicing and placement from one queue of events.
Frames go through the wire's encoding. Three things are models: the two I/O shells, the links (one queue each
way, worse than TCP) and the ledger (its rules, without replicas). A judge sees everything and does its own
arithmetic. It checks each receipt's digest as the receipt is stored, and each result as a trainer gets it.

| Choice | Instead of | Why |
| --- | --- | --- |
| model the shells | real daemons under `testing/synctest` | goroutines would not replay; the price is that bugs in the shells go unseen |
| filler as a fluid | filler as frames | a rehearsal asks for up to 32 vectors a second on each flow |
| a few kinds of fault in each seed | all kinds in all seeds | rare mixtures come up often |
| faults that lie in wait for a hand-in, a result, a receipt or a plan | random times alone | a round is over in a fraction of a second |
| bugs planted by `go test -overlay` | switches in the product | nothing is left in the product |

These were argued, not measured against each other. A seed is about 15 simulated seconds. In a profile,
a third of its time is the placement's search.

## The wrong guess: promises alone are too easy to keep

The first judge checked the four promises, and progress after the faults. After ten fixes, 30,000 seeds passed.
But a protocol can keep every promise by dropping everybody. So nearly half the seeds now have a milder climate
in which more is asked:

| Climate | Faults | Asked on top of the promises |
| --- | --- | --- |
| storm | 27 kinds, up to 30 a seed | whoever hands in after the faults is a member two rounds later |
| casualties | those whose victim is plain | nobody else is dropped; no abort if three sound peers and an owner remain |
| hiccups | 2 s without network, or paused | nobody is dropped |
| stragglers | late trainers | they are not counted; the round ends within 2.5 s of the deadline |
| elections | the coordinator is lost | nobody is dropped, and no part is sent twice |

That found about as many bugs again.

## The bugs

A seed means something only with the code of its day: each fix changes the course of the others. A star marks
a seed run with the climate forced to casualties. For 97, 12158 and 78657 the cause was read from the transcript
and the code, and not traced further.

| Seed | What happened | Cause and cure |
| --- | --- | --- |
| 3871 | **A trainer was shown another stage's receipt**, and would have fetched that stage's average | A peer that a plan had just moved was reminded of its new stage's last receipt, whose step was the one it waited for. The stage and the plan must match too. |
| 15247 | **A keeper deleted its synced copy** and kept an unsynced one | After two restarts it had two good files. Both stay now. |
| 5186 | No plan ever again, after a takeover | A stage whose peers were all dead never finished recovering, and planning waited for it. |
| 59, 82 | A step was never decided | With every input refused, or every peer benched, nobody started the clock. Such a step aborts, and the bench is emptied when no owner is left. |
| 3769 | The same, after a takeover | Its only hand-in was a dead peer's. The clock starts at the takeover. |
| 9675 | A lagging stage waited for ever | Its peer had gone on to a later step elsewhere, and cannot go back. It now counts as having left. |
| 382 | Steps hung, in 61 of 3,969 seeds | A peer presumed gone came back restarted, and the verdict never came. The change behind it was minutes old. |
| 19302 | A moved peer ignored its new stage | That stage's schedule had an older serial. The step now counts first. |
| 485 | A schedule had slices for a group without members | A drop came between slicing and announcing. |
| 1538* | **Every peer dropped, with the result in hand** | Past the deadline the time left was negative, so even 0 bytes were too many. |
| 11659, 95051 | A conductor that woke from a pause dropped or aborted at once | It judged by stale reports, and by a clock that had run without it. |
| 12731 | Dropped 50 ms after a takeover | Only those who had handed in got extra time. |
| 3848 | One slow owner cost the three others their places | Its buffers held all that it had "sent". Members now report what they lack from whom; overdue means are blamed before results. |
| 12005 | A hand-in at the last moment cost its owner the place | The late sender alone is blamed. |
| 97 | A retry made a member late | It needed parts that a finished result had spared it, and got no time for them. |
| 52, 87337 | Survivors were dropped as slow while chunks had no owner | No transfer is judged until they have one. |
| 2823, 1538* | A full disk was blamed on the other end; in a stage of three it aborted every round | A failed write is reported. If too few disks remain, the full are dropped. |
| 39990, 183* | Of two ends of one late flow, the sound one went | Ties now go against the end that lags with more peers. |
| 1064, 18642 | A trainer 1 s slower than the rest, once late, was never expected again | Rounds ended before it could hand in. It now reports the miss, with its age. |
| 29233, 31094 | Sound links were paced at the floor of 64 kbit/s, and their peers dropped | A hand-in ended a rehearsal at its very start, and the gauges settled on the few bytes seen. A rehearsal under 1.5 s teaches nothing. |
| 56686 | A link that was never full was benched | It gets the benefit of the doubt, once. |
| 12158* | A mean that the stash lost took two reminders to return | It is asked for at once. |
| 78657 | A fetch for ever, beside a good second copy | The second copy is used. |

Reading the code found three more: requests of dead fetchers were kept for ever, each move of slices lengthened
the schedule, and a peer that could be heard but could not hear cost a whole deadline.

## Where the judge was wrong

- It wanted commits of a stage in which nobody can aggregate. The placement will not strip another stage of its
  second site to mend that, so the simulated organiser does what the abort's message says, and adds an open peer.
- It called a hand-in 22 ms past the deadline a violation. The conductor ticks every 50 ms, and gets one tick.
- It knew which of the last two members was at the bad end of their one path. Nothing in the protocol can.
- It counted corrupt chunks as a plain fault, though they strike everybody. They are for storms only.
- A bit that rotted twice was whole again, and the judge wanted it fetched. Rot no longer undoes itself.
- It expected a peer back two rounds after the faults, while its trainer was still busy with an old result. The
  count now starts at its first hand-in.

## Planted bugs

`go test ./internal/lab/sim -run Planted -plant -v` builds the simulator once with each, and fails unless a seed
catches it that passes without it. The quick tests only see that each can still be planted.

| Planted bug | Seed | Caught by |
| --- | --- | --- |
| a restarted trainer's chunks join its old ones | 1124 | the right average |
| results of an old attempt are mixed in | 151 | the right average |
| a corrupt chunk is taken | 12 | the right average |
| what a disk returns is believed | 5 | the right average |
| linked groups count alike, whatever their weights | 5 | the right average |
| a kept result is served without a look at its digest | 60 | the right average |
| a peer goes back to an older schedule | 6 | plans never go back or mix |
| keepers keep no more than others | 2 | a committed result is kept |
| a commit does not wait for the disks | 1 | a committed result is kept |
| a receipt is announced before it is stored | 1 | one outcome a step |
| a step is decided while its plan may be changing | 89 | plans never go back or mix |
| a new conductor forgets what the peers were doing | 357 | a takeover costs no bytes |
| a peer of zero throughput owns slices | 6 | slices cover the vector |
| a moved slice leaves a gap | 3 | slices cover the vector |
| a straggler is waited for | 22 | no wait past the deadline |
| a hiccup counts as a death | 9 | nobody is dropped without cause |
| a peer that was late once is never expected again | 21 | progress once the faults stop |

One first attempt survived 18,641 seeds: an owner that takes a restarted trainer's new chunks beside the old.
The tag and the conductor's roll each stop that on their own, so the planted bug now blinds the tag too.

## The result

`swarmweave lab sim --seeds 100000`, four times as the code changed (the first began at seed 20,001):

| Run | Failed | |
| --- | --- | --- |
| 1 | 18 of 80,000 | blame, and the judge's own errors |
| 2 | 11 of 100,000 | a slow trainer's miss, overtaken by the receipt |
| 3 | 6 of 100,000 | collapsed gauges, and the bench |
| 4, at commit 4ba2df8 | **0 of 100,000** | 3 min 56 s on 12 shared cores; 19 ms of CPU a seed |

A fifth was stopped by seed 382's bug. The last held 423 simulated hours, 512,927 faults, 80,454 takeovers,
160,268 plans and 1,247,363 commits, 77,418 of them after a retry. The same seeds guided the fixes, and several bugs
showed in only one seed of 100,000, so other seeds may well find more.

It does not see the shells, TCP or etcd; [the pipeline and the state](27-simulating-training.md) came later. Any two peers of which one is open can
always connect, though a real fetcher knows only the addresses that were in its own schedules.
