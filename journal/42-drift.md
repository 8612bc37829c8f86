# Drift: each hand-in shows its weights

## The problem

Every replica gets the same average, and applies it with its own optimizer. Nothing checked what came of that. A
replica with another learning rate trained on to a loss of 3.54 against 3.16 while `status` said healthy, and joiners
loaded its state in two runs of four. A hash cannot settle it, because two honest processors differ in the last bit.

## How far apart rounding and divergence are

The example's transformer (234,368 values) was stepped with the same gradients in two ways. The figures are relative
distances, as the sketch below measures them. "Other kernels" is `ATEN_CPU_CAPABILITY=default`.

| | Other kernels, 400 steps | `fused=True`, 400 steps | One skipped step: weights | its `exp_avg` |
| --- | --- | --- | --- | --- |
| float32, AdamW at 3e-3 | 1.1e-7 | 6.3e-8 | 2.4e-3 | 0.23 |
| float32, AdamW at 1e-5 | 1.1e-7 | 3.5e-9 | **8.0e-6** | 0.23 |
| float32, plain SGD at 1e-2 | 5.2e-9 | 0 | 2.8e-5 | |
| bfloat16, AdamW at 3e-3 | 7.1e-5 | **8.0e-2** | 2.5e-3 | 0.23 |
| bfloat16, plain SGD at 1e-2 | 0 | 1.4e-4 | 2.1e-5 | |

The first two columns give the worst part of the state. Three things follow.

- **The weights alone are not enough.** At a low learning rate a skipped step hardly moves them, but the first moment
  shows it at any rate. So each kind of tensor has a sketch of its own, and the worst decides. That also catches a
  wrong optimizer state before it has spoilt a weight.
- **No one tolerance will do.** Rounding in bfloat16 is far more than a skipped step in float32. So the trainer states
  the tolerance: 3e-5 for float32, and 0.1 for coarser types. Sketches with different tolerances never agree, so nobody
  can widen their own. float16 and GPUs were not measured.
- **Some mishaps are no larger than rounding.** A skipped step of plain SGD in float32 is about at the tolerance, and
  then ends in a reload, if not a refusal. In bfloat16 it is not seen at all.

## The sketch

| For 50 million float32 values, on one core of a busy machine | CPU ms | |
| --- | --- | --- |
| SHA-256 | 143 | It takes rounding for divergence. |
| The norm | 12 | A skipped step at 1e-5 changes it by 6e-8, which is rounding. |
| Every 1,021st value | 0.7 | It misses one wrong weight, and most wrong rows of an embedding. |
| 16 dense Gaussian projections, drawn anew | 7,000 | Stored, they would be 16 times the model. |
| A sign for each value, and 16 buckets | 31 | The signs are another copy of the model. |
| **Rows of 1,024 added with random factors, and then 16 projections of that sum** | 21 to 30 | It keeps one factor a row. |

For noise, one wrong value and one wrong row, 1,000 trials each, it gave 0.39 to 2.1 times the true distance.

The first version went tensor by tensor, and took 3.2 ms on the small model, nearly all of it in calls into torch.
Joining small tensors made that 1.4 ms. The sketch is made anew for each hand-in, even if a save has just made one:
a training loop that changes weights between steps is just what it is there to catch.

## Who is right

Sketches within the tolerance form a camp, and the largest wins as soon as the hand-ins still to come cannot change
that. Nothing waits for this: bytes leave at the hand-in as before, and a refusal costs the round one retry.

- **Not the first hand-in.** A replica that skips its update is the first to be ready. The simulator has this as a planted bug.
- **Not the last receipt.** Its sketch is of the state before, and the optimizer is opaque, so it predicts nothing.
- **In a tie, everybody recomputes.** Seniority would pick the wrong one of two half the time. But a mishap does not
  recur: both load the last vouched state, replay one or two steps, and agree. That costs one aborted step. A fault that does
  recur ties again, and at first the first seat then won. That was wrong: [now the stage waits](54-ties-and-joiners.md).
- **A saved state is in doubt until something vouches for it**: the next receipt's sketch, or most of those who saved the
  same step. Until then it is not offered, and no result is thrown away on its account. The archive takes only vouched
  states. It has no optimizer, so it cannot vote on a newer one.

## Bounding the rounding

Reloading every so many steps would cost identical machines a fetch for nothing, and no one number suits both 1e-7 in
400 steps and 9e-3 in 16 (fused bfloat16). So a replica reloads when its distance from the receipt's sketch passes an
eighth of the tolerance. Its peer fetches a close state beside the training, and the trainer then loads it and replays
the few steps since from its own disk. It misses no step.

`python examples/drift.py` runs 200 steps on five processes. On a machine with a load of 24 to 38 on 32 cores:

| Replica | Counted in | Refused in | Reloads | Distance at the end | Sketches, of a step of 0.47 s |
| --- | --- | --- | --- | --- | --- |
| sound | 200 | | 0 | | 1.1% |
| other kernels | 200 | | 0 | 3.4e-8 | 1.5% |
| skips step 50 | 199 | step 51 | from its own disk | 0 | 1.6% |
| joins late | 70 | | 0 | 0 | 0.8% |
| rounds every weight up, each step | 200 | | 4 | 3.8e-6 | 1.6% |

A step here is 2,048 tokens and a round. With 512 tokens the compute alone is 38 ms and one sketch 3.6% of it, so a
tiny batch on a fast network can pay more than 2%.

## What failed

The first item showed in that example, the last in a test, and the others in the simulator.

1. **The joiner ended 3.6e-6 away.** It had been given the state of the replica that rounds up, which was within the
   tolerance. States that are close to the reference now come first.
2. **Refusing at the top of `decide`** announced slices that a refused owner still had: 9 seeds of 800.
3. **"A stage of one vouches for itself" counted the peers that had reported.** After a move, or under a new conductor,
   that made a stage of two look like one, and its wrong state was offered. The last receipt's seats count now.
4. **A new conductor readmitted one side of a tie** before it had heard the other, and committed it. A refusal now stands.
5. **All hand-ins of weight 0 have one name**, so a restarted peer was judged by the sketch of its earlier life.
6. **A joiner that could not get a result was given the newest state, vouched for or not**, though it was only cut off
   for a moment. That last resort now waits until no trainer is left whose next step could vouch. The first mend
   looked only for a trainer at the very last step, and missed the moment after each receipt.
7. **The state that ends a drift is older than the replica's own two**, so the peer was told to delete it, sometimes before
   the trainer had opened it. It now stays until the trainer speaks again, and the test's trainer is slow to open it.

The simulator's judge was wrong too, at first. It knew a saved state only if it was not rounded, called a tie a false
refusal if the other replica had been dropped for something else, and expected reloads where no trainer ever saves.
It also let two replicas skip the same step, and then blamed the system for believing them. And it confused
hand-ins of weight 0, as the conductor had.

These rules now hold in 7,000 seeds of the training story, with some 4,800 refusals and 2,400 reloads for rounding.
Six planted bugs are caught.

## What it does not do

A replica that is the only one to hand in is believed, and a wrong state can then become the stage's. The simulator ends
such a story and counts it: 317 of the 7,000, as many of its stages have one peer. Checking that the state has moved would catch
a skipped step there, but would also refuse a warm-up's step at a learning rate of 0. In a pipeline, the other stages have
used a diverged replica's microbatches in the step that refuses it. And a peer that lies can make the right sketch.

## Two traps

**A joiner that never got in.** A step waited for a joiner only if it could finish within that one deadline. If the state
takes longer, and results come as fast as the joiner's link brings them, that is never so. No step may wait longer, so
several must. They begin once the joiner has had twice the time for the state, and go on while each brings it nearer by half a
result. In `state-deadline` (13 s for the state, a deadline of 5 s, steps of 0.7 s) the joiner was in 0 of 58 steps. In two
runs it is now a member after 36 and 43 steps, of which 4 and 5 waited out the deadline. The judge still counts it as omitted
in 20 and 28 of them: the scenario format expects it two steps after the state could have arrived, and allows for no results.

**A pipeline peer that was moved after the last step** caught up with its new stage at the end of `step`, when that
stage's peers had finished and left. It now catches up as the next `step` begins, and after the last there is none.

## Later finds

**A skipped step during a replay** (training seed 7156). A lone replica restarted, skipped a step as it replayed, and saved
that state and the next. A receipt refuted the first snapshot, but nothing drew the conclusion for the trainer that had made
it. Now that trainer reloads, and what it saved since cannot be vouched for. A replayed step that is not saved shows no sketch,
so a lone replica that skips one of those is still believed.

**An aborted receipt lists no members** (beginning seed 557). So a new conductor took a stage of two for a stage of one, and
the first replica that it heard vouched for itself. After an abort, the peers that a plan has just moved away count too.

**A replica that had left its stage vouched for itself** (`beginning` 20513). It had skipped the one step that it committed, and was
then moved. Its successor seemed to be the stage's only replica, so one vote was enough, and the first weights were removed as spare.
Now one vote is not enough while a peer that has left still has an older, vouched state from which its successor can redo the step.

**A refused replica was offered the same snapshot for ever** (`training` 5332). Two peers held the state of step 32, and two
holders beat any newer snapshot with one. One of the two rounded differently, so that its replay of 60 steps and more ended
past the tolerance each time. It doubted its copy, as it should, but the other copy vouched for both. We had assumed that an old snapshot
is only further from the goal. Now a snapshot that any holder doubts is offered only if there is no other,
and a replay that is refuted on the way casts the same doubt as a refusal.

**A step waited for a peer that had no way to the state** (`beginning` 1500). A moved peer began to fetch its new stage's first weights, which then
ceased to be offered, and the only later snapshot waited for that very step's receipt to vouch for it. The conductor priced the
peer's way as if its trainer could make the first state itself, which has been untrue since the ledger names first weights.
Such a peer is now catching up until a state is offered. The step takes 0.1 s instead of the deadline of 6 s, and the peer is in the next.

**A sound replica was refused after 46 steps without a hand-in** (`archive` 434). Its trainer was away but went on applying results,
each rounded in its own way, and it saved nothing. We had assumed that every step shows a sketch. Now a replica that has drifted
before reloads after 16 steps that no receipt has judged. Doing so for all would cost each slow joiner a second state. So one
that has never drifted is still refused once after so long an absence, and then reloads.

**Stuck trainers and a lone replica waited for each other** (`archive` 1234). After a rollback one peer had the state. Its
receipts carried no sketch, since another trainer was within 16 steps and had not been heard. But that one lacked a lost result, and could go on
only from a snapshot that such a sketch would vouch for. A stuck trainer no longer counts as a witness to wait for.

**Rounding added up to a refusal, as no reload came** (six seeds of a sweep of 100,000, all in stories whose trainers skip most saves).
We had assumed that a close snapshot is always at hand. In `training` 21235 nobody saved one in time, so now the replicas that have not drifted are asked to save
while another waits. That makes it rarer, but a trainer that never saves still leaves nothing to reload. In 94054 the drifted peer kept for ever to a fetch that had never
begun, from a holder that nobody could dial. Now it moves on. In 54219 joiners loaded a state at the edge of the tolerance, and with its maker outvoted
the two replicas that had never drifted. Now a receipt vouches only for a snapshot that has not drifted.

**A replica reloaded for ever** (`training` 43710). It rounded differently, and had to replay more than 40 steps, so an old receipt refuted it each time.
The seed passes now that the sound replica is asked to save. Letting the trainer go on when a reload led to the same refuted state was tried and
taken out: it was then refused in every step instead. So a replica that rounds differently, with only a very old snapshot in reach, still stays out.

**A witness was forgotten** (`training` 30120, 58747 and 22212). A peer showed the true weights and lost power, and a replica that had
skipped a step was then believed. The conductor read sketches only when it counted them, by when a restart had replaced the report, and a
new plan for the same step emptied the ballot. Now a sketch is noted on arrival, and each peer's first counts for the whole step.

**Two sound replicas were refused in two ties with the same wrong one** (`training` 67221), by two conductors. The second called the tie
0.1 s before the third voter reached it. A new conductor now gives a peer that has handed in its second to say hello before it calls a tie.
If that peer is really cut off, both are still refused, which costs a step and two reloads.

**Three ways in which a state that missed a step was loaded** (`training` 42251, 60680 and 23490). A stuck trainer took any snapshot on
its own disk, even that of the state for which it had just been refused. Now it takes an unvouched one only if that is offered.
That last resort was also taken the moment its holder came back, though the holder had the missing result too. Now the fetch of
the result must stall for 3 s more after the offer. And a new conductor counted only the replicas that it had heard, so that one of
three vouched for itself. Now all that the plan places count.

**The last resort loaded the wrong side of a tie**, in three seeds of 100,000. In `training` 10276 and 69848 two replicas tie, and both
disks are damaged, so that neither can replay the result. Nothing says which of their two snapshots is right. In 75016 the faults leave
only the wrong one. We had preferred one peer's word to a run that stops, but here the ledger knew that this word was disputed, and a fault
may never cost a right answer. Now every receipt names the stage's last tie (`disputed_step`). A snapshot up to that step is offered only
once a receipt or a second replica vouches for it, even if its holder is the only peer left. Until then the stage waits, and `status` and the
trainer's error say why. The organiser ends the wait by starting an archive, which lets the stage roll back. We did not make it roll back by itself: the
conductor cannot tell a lost result from one whose holder is away, so a run with no archive would give up steps that were confirmed as saved.
The judge counts such a story as a state destroyed only if no disk within reach has what is needed to recompute it.

**The last resort can still be wrong where nobody disputed it**: a replica skips a step and saves, and the result and every other
replica's state are lost before any two sketches are compared. One seed later failed by that, and
[the last resort is now gone](71-the-last-seeds.md#no-last-resort).
