# Handing in early

## The problem

One undisturbed step of each scenario, in seconds from its start. These are single lab runs of the commit before, on an idle machine of 32 cores.

| | The busiest stage's work | The last stage hands in | The first does | Step |
| --- | --- | --- | --- | --- |
| `scarce-240` | 10 | 13 | 18 | 36.8 |
| `few-owners-120` | 5.6 | 9 | 11 | 22.0 |

So half of a step is an upload during which nobody computes, and in a quarter the pipeline fills and drains.
[Journal 79](79-idling-and-replanning.md#overlap-was-not-built) had set overlap aside by arithmetic.

## The design

- **Placement gives leads.** A peer whose upload would end last is to be done that much before its stage.
- **The dealer releases it** when the microbatches that its stage has not yet taken would last that long. It then takes no more, and its
  senders are wired to others. It finishes what it has, and hands in. Every microbatch still counts once, so the gradient is as exact as before.
- **Its microbatches are urgent** in all later stages, there and back.
- **Its hand-in starts the round, but not the clock** (`Round.StartEarly`). Flows are paced and deaths repaired by the code that was there.
  The first other hand-in starts the clock, or the released peer's own word that its stage is over. Leaving the round unstarted instead would have
  let the membership change under moving bytes without a new attempt.
- A quarter of each stage's rate always stays. If those peers then die, the step ends with what it has.

## What lost

These are steps of the product's stations and dealer in made-up time, on the scenarios' true links, with ideal averaging added.
Each is the mean of one to three plans. Differences of 0.5 s are noise.

| | `scarce-240` | `few-owners-120` | `sunset-60` | `pipeline-640` |
| --- | --- | --- | --- | --- |
| No leads | 33.9 | 20.0 | 17.8 | 37.8 |
| One cutoff for all uplinks, known to the search | 33.5 | 21.9 | | |
| The same with urgent microbatches (`9604527`) | 33.1 | 21.1 | 18.7 | **43.5** |
| Leads after placing, for those who hold the step up | 33.7 | 20.0 | 17.8 | 37.8 |
| **The same, if they save 3% and not 1% (kept)** | 33.9 | 20.0 | 17.8 | 37.8 |
| Placed by chance: no leads | 38.1 | 25.4 | 19.3 | |
| Placed by chance: with leads | 35.6 | 23.5 | 19.2 | |

**I expected microbatches to come back in order.** They do not: activations go first, so in a short step nearly all gradients wait for the end.
A peer that had taken its last microbatch after 2 s handed in after 10, with the others. Hence the urgent ones.

**I expected the search to need to know of overlap.** But a good plan hides the slow uplinks already, in the late stages, which are done seconds sooner.
One cutoff for all took compute from those for nothing, and the search gave up idling for leads that did less. In the lab that version also released
`few-owners-120`'s slow peers before they had any microbatch, which is idling without a word. Now nobody goes before a quarter are taken.

So overlap adds next to nothing to a plan made from true figures. It is worth 6 to 7% where the slow uplinks are not where they should be, as after
churn or poor estimates, and it needs no move and no state for that.

**A lead has a price.** Whoever has been released cannot help when the others slow down. In one plan of eight for `slowdown-48`, which gave leads to
half of the peers, the step of the slowdown took 34.8 s where it took 30.4 without. That is why leads must save 3%, but that plan still has them.

**A straggler is not whoever is slow after the last deal.** The dealer gave the rest up a deadline after that. With fewer peers left to finish,
8 of 2,500 simulated stories lost microbatches that were still coming back. It now waits for as long as their number halves.
That was [not enough](#a-late-trainer-and-the-longest-backlog).

## A late trainer, and the longest backlog

Two of 1,000 later stories lost most of a step's microbatches (`overlap` 910324 and 910446). In the first, a fast peer's trainer was about a second late
in step after step, and a peer with a fifteenth of its rate took all 60. The dealer expected them back at the whole stage's rate, and gave up at the deadline,
while that peer was working through them. In the second, the first peer to open was dealt 56 of 60, and then paused twice. Two assumptions were false.

- **That a peer which is present works.** The window is now that of the peers that are *open*, and grows as the others open. A peer is released
  only if enough open ones stay.
- **That what is under way is spread by capacity.** A gradient goes back the way its microbatch came, so nobody can help a peer that holds too many.
  The dealer now also waits for three times the longest *backlog*: what a peer held when it last took one, at the rate that it then reported.
  This replaces the allowance for those who stay.

| Option | |
| --- | --- |
| Wait for as long as anything comes back | Not built. A peer that trickles could hold a step for a deadline for each microbatch. And activations go first, so for long nothing comes back. |
| Price a backlog at the peer's present rate | Not built. That rate falls while a task is overdue, so a trainer that hangs would be waited for without end. |
| Bound each neighbour's queue, as in the first stage | Not built. It would change every calm step, and the model is fitted to those. |

In the package's tests, a trainer that is 1.5 s late cost 22 of 200 microbatches in a step of 22.8 s, and now costs none in 4.0 s. A slow peer that must
take all 200 finished 121, and now finishes them. A hung trainer is given up after 31.5 s, where it was 30.9. Calm steps are unchanged, but the one with leads takes 19.2 s and took 18.5.

On `851ce41` the same 1,000 seeds pass. So do, from seed 920001, 3,000 of `overlap`, 1,000 each of `ring` and `idling`, and 1,500 of `training`.
The change retells every story with a pipeline, so it is those and the tests that count, and not the two seeds.

## Filling and draining: again nothing

[Journal 78](78-placing-by-the-forecast.md#filling-and-draining-nothing-gained) tried seven changes. These are five more, in made-up time, over 24 drawn pipelines.

| | Step |
| --- | --- |
| Slow computers' microbatches are urgent too | 0.998 |
| Slow peers are shunned for 6 of their microbatches before the end, and not 4 | 0.994 |
| That, and a queued microbatch counts half as much | 1.005 |
| For 5, and twice as hard | 1.001 |
| For 3, and for what they hold | 1.003 |

The second gained 4% on `few-owners-120`, and lost 2% on `scarce-240`. What remains is the way itself: five stages of cable modems take 3.6 s there and back.
The model was 7% too hopeful on 40 drawn pipelines, so two of its constants were fitted again. It is now 3 to 4% too hopeful, and its plans are 1% faster.

## In the lab

All on one machine of 32 cores, with the peers' disks in memory. In the runs that ended, no promise was broken, and nobody was omitted.

| Seeds 21 to 23, with leads that had to save only 1% | Wanted | Measured |
| --- | --- | --- |
| `sunset-60`: the worst step over a fresh plan's | 1.6 | 1.32, 1.35, 1.32 |
| The same, from the third step after the last change | 1.15 | 1.07, 1.02, 1.11 |
| `slowdown-48`: the worst step over a fresh plan's 22.1 s | 1.6 | 1.54, 1.28, 1.19 |

The six ran at once. A fresh plan's step is the model's, which the new fit has made about 3% longer, so that much of the gain over
[journal 79](79-idling-and-replanning.md#results) is in the yardstick. Calm steps before the changes took 0.97 to 1.14 times it.

**`scarce-240` is no better.** In one run of five steps (seed 302), the median step took 44.1 s where 37 are wanted, and the median stage-round and worst stage
both 1.60 times the floor. Each step had one to four deaths, 13 in all, where the scenario's mean is 9. Only the last had leads, and it took 38.4 s.
A death late in the uploads costs a second result from owners that are nearly full, and every stage waits for it.
`few-owners-120` was run only with the version that lost, beside another run: its steps without a fault took 22 to 25 s.

The new fit was [later held against fresh draws in the lab](94-tenure-nat-and-the-crowd.md#twenty-more-pipelines).
In made-up time and without leads, 40 draws that it was not fitted to were predicted 3.5% too short on average, and 38 within 10%.

On 4 cores, `swarmweave plan` took at most 1.28 s for `cities-640`, and 0.78 s after 5% had left, in three runs.

`pipeline-640` has still not been run. The model says 37.9 s, and the stations in made-up time 37.8, where 36 are wanted. Its busiest stage works for 26.6 s,
filling and draining take 9, and averaging adds 2.
