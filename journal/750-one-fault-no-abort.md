# One volunteer's fault, and no abort

[The storms](710-the-storms-of-the-new-step.md) and [the sweep](670-judging-the-new-step.md#the-sweep) left a list of ways in which one volunteer still aborted a pipeline's step, or held it up.
These are the rules that end them, and what is left. All real runs were on a machine with a load of 60 to 200, unless they say otherwise.

## A wrong update

It caused 83 of the storms' 190 aborts. A replica's outputs were in every stage's sums before its hand-in showed its weights.

| Option | Verdict |
| --- | --- |
| Compute anyway, and fence every seat that a wrong replica has touched | Not built. It costs a calm step nothing, but each fault a whole step, and scripts that hand in once cannot do it |
| Wait for a majority of sketches | Not built. Half of a large stage would wait for the other half |
| **Wait for one sketch that agrees** | Taken. One volunteer cannot be two |

I expected the wait to slow calm steps, as the bug's file did. But the leader deals all cells in advance, so a stage ends with its last worker, and the first loses nothing by beginning with the second.
Where no third voice could decide, as in a stage of two without a computing archive, nobody waits at all. A lone replica begins once the others count as late, and one that is disputed waits half a deadline for the archive.

`alarm.Find` needs no majority, so it only withholds work. The ballot still says who is dropped. An outvoted replica sheds its cells, and works only if nobody else can, or its stage would wait for a receipt that nobody could bring about.
Two replicas that have long been exact must be equal to bear each other out. My first rule asked that of one exact replica alone, which would have benched the stage's median for good.

**With overlap**, a wrong update spoils neither step. The older was computed on copies from before it, so only that replica's contribution is dropped and repaired. The newer has not begun there.

`churn` now has slips. Its first 180 seeds found four holes in the rule:

- A fenced trainer that asked again on the newer base was alone, as all others had asked on the older. It now waits for any other worker's word.
- A new leader took every seat for one that had worked on a wrong state. Nobody can have been cleared on a state that the record lacks.
- Two that differed were tied while a third, with no cells, was still applying the result. The tie now waits for it.
- [A wrong replica without cells was never named](bugs/a-wrong-replica-without-cells-is-not-named.md).

**Left:** two replicas that differ are a tie, and abort a step. Only a receipt can have both replay, and keep that through a change of leader.

## The newer base

With overlap, a trainer that has only the state after *n* - 1 now computes step *n* on that. The true weights are as good as a guess of them. It works like any other, and not only as a last resort, so a joiner or a moved peer gains a step.
The record says which of the two states a sketch is of, and `Work.base` tells a script. The simulator's, the lab's and the audit's judges accept both states. The planted bug that did just this is gone.

## A collapsed uplink

Four real peers in two stages, with a deadline of 6 s. One uplink at a time fell to 0.1 or 0.2 Mbit/s for 18 s.

| Rules, each with those above it | Falls | Aborted |
| --- | --- | --- |
| None | 11 | 4 |
| From 2 s past the deadline, a disk that falters or follows no schedule is not awaited | 11 | 2 |
| From the deadline, and for the whole step once it has faltered. An only owner makes way for a guest | 13 | 2 |
| A member that has faltered is blamed before its owner. A relieved owner that lags loses its last call | 31 | 1 |

The bug's file had one cause, and there were four. A witness's disk was awaited though its peer could not even hear of the new schedule. The only owner was the trickler, and was never relieved.
My cure for that relieved a sound owner for a trickling member. And a trickler that had until the last call left 2 s for its repair.
In the one abort that was left, the round itself still wanted the trickler's copy. It no longer does, and 11 more falls aborted nothing. Another model's storms then had [one abort in 11](bugs/a-trickle-of-an-uplink-aborts-a-stage-of-two.md), so the bug stays open. Their 24 wrong updates in stages of three aborted none.

**Counted cells can trickle too.** A last stage's worker counts a cell before its gradient leaves, so it has nothing to shed. The conductor now times the seat that keeps the most parcels, once others of its stage are idle, and fences it if a repair is quicker.
In the simulator, ten steps of 54 s in all, with one uplink of twelve falling amid them, lose these seconds. The loss of its share is about 12.

| It falls | First stage | Middle | Last | Last, before |
| --- | --- | --- | --- | --- |
| 5 times | 8 | 10 | 11 | 11 |
| 20 times | 17 | 22 | 15 | 42 |
| 200 times | 15 | 12 | 15 | 16 |

The first two columns did not change. I first timed the seat's own count of queued parcels, which gained nothing: a parcel that waits for its pace is not counted, so that keeps falling to 0. The neighbours' counts do not.

**Not mended: links that are all overrated 30 or 200 times**, so that a parcel takes 10 s. Neighbours count as cut off, and cells go back and forth. Doubling a station's patience at each cut saved one of six such swarms, and was not kept.

## Smaller rules

- A worker that only the leader cannot hear is fenced when its round leaves it behind, after 3 s and not 8.
- After two steps in a row without a worker, the next waits. A lone worker that refuses every pass skipped 48 steps a minute in the conductor's test, and now 12 at most.
- A worker sheds no cell that has had a pass while any trainer of the step cannot repeat one. A mere dip in a rate had such a neighbour give its sum up, in 4 of 27 runs of one test.
- A repair goes to whoever can also upload it soonest. In `churn-42` a cable line takes 4.3 s for that, and a fibre 0.6. Its gain was not measured by itself.
- `missing-result` in `one-slow-computer` was the product's. The slow peer's trainer was still in its trial, and step 1 counted on peers without one. Once a step is open it no longer does, and three seeds pass.
  Other members of weight 0 stay, as they own: that very peer had most of its stage's slices.
- `Step.Shorten` had no caller, and is gone with its advice.

## The failing seeds

The same 1,900 seeds from 6700000, with `--ahead`:

| | `3a963ff8` | With these rules |
| --- | --- | --- |
| Seeds that fail: `hangs`, `exodus`, `training`, `ring` | 26, 0, 2, 1 | 5, 0, 0, 1 |
| Steps that commit | 20,353 | 20,812 |
| Aborted | 987 | 671 |
| Of those, `tainted` | 227 | 104 |

That includes others' changes of the same hour. The stories have many stages of one or two, where a wrong update still aborts a step.

Most were one fault. A hung trainer with a heartbeat counted as its stage's trainer, so the step had its patience, which went by that trainer's falling rate. Peers now report by how much a task is overdue, and a stage whose trainers are all over 3 s and three microbatches late has none.
The next most common was the judge's: `status` says that a production round has lost its second disk, and the judge took that for a wait which begins too late. It now allows it if the stage truly has under two.

| Seed | What is left |
| --- | --- |
| `hangs` 6700057, 6700199, 6700299 | A stage's only worker restarts, and computes 80 microbatches a second and third time. The step gets on throughout, and passes the judge's limit. That limit was left as it is. |
| `hangs` 6700208 | [Hung spares are tried in turn](bugs/a-stage-of-hung-trainers-holds-a-step-up.md). |
| `hangs` 6700290 | A production run without an archive has four trainers for three stages, and stands still. It needs six, so no plan seems able to help. |
| `ring` 6700188 | A peer is out to catch up amid mere hiccups. Not traced. |

## On real processes

| | Wanted | Measured |
| --- | --- | --- |
| `status` names a trainer that hangs with a heartbeat | In 10 s | 7.0, 5.2, 5.4 and 7.0 s |
| Half of 28 leave politely within a minute | No abort | None. One step had eight such leaves, and took 45 s |
| `churn-42`, seeds 1, 2 and 5 | 75% over 60 steps | **Not shown.** Over 17 steps, on 12 quiet cores, a step took 14.4, 16.4 and 16.5 s, and none aborted |

Against [the earlier calm step](630-who-works-and-how-much.md#measured) of 12.3 s, those are 85%, 75% and 74%, before repairs went by uploads. Three runs of 60 steps were given up, as the machine's load reached 380.

Of the 50 steps, those of 30 s had six or more deaths, or followed a plan that moved several peers. 26 peers were moved, and most then did nothing for two steps. One went to another stage and back in successive steps, and five joiners were moved, mostly before their first microbatch.

**Not tried:** a death is noticed after 1.1 s only while no other peer of its stage is unheard, which a stage of 70 on loaded machines may rarely meet.
