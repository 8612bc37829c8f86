# A second reading of editions and published code

[Editions](215-editions.md) and [published code](212-published-code.md) passed their own tests. This reading looked for what those assume.
Each fault was first made to show in a real swarm or by the real command, unless it says otherwise.

## Wrong answers, a loss and leaks

| What happened | Cause | Fix |
| --- | --- | --- |
| After `set --edition 0`, trainers whose peers had restarted went on with the withdrawn settings. | A peer that had heard no recipe took its trainer for one of edition 0. The simulator's runs have no recipes. | Once a run has changed, such a trainer is of none until it gives its recipe again. |
| A new `LambdaLR` took its first step at the old rate. | It differed only between the 22 steps that a recipe samples. | It is always wound forward. |
| With `amsgrad`, or momentum in RMSprop, a step committed and every trainer crashed on it. | torch makes such state only in a weight's first step. | A small copy of the optimizer takes two steps after the load, and the trainer stops before it hands in. |
| Fewer `rows` take a pipeline back in its data. Found by reading. | A sample's place is its microbatch's number times `rows`. | They cannot change. Numbering by the first `rows` would skip samples instead, and `set --microbatches` changes the batch without either. |
| If one of a machine's trainers ends between its microbatches and its hand-in, the step commits without them, and counts none as lost. Found by reading. | The others' hand-in is made at once, and the peer has counted all. | That hand-in is refused. |
| A token in `UV_DEFAULT_INDEX` was published, and no listed file had it. | uv writes its indexes into the lock. | The lock keeps only those that a published file names. |
| The run's own token was published from a file in UTF-16. | The patterns saw a zero after each letter. | Zeros are dropped before the search. |

## Stalls

**A checkpoint that cannot be had.** A change halts the run until its last step has one. In three cases only another step helps: two replicas
disagree, one's sketch rules its save out while the other waits for it, or the only replica left was no member of that step.
The simulator's organiser used to call the change off in the first case, and seeds found the other two.
Taking one machine's word would weaken checkpoints, and beginning without one would strand volunteers' own scripts.
So the leader now lifts the halt while any of these holds, and the simulator's organiser does nothing. The cost is a step or more of the old edition.

**A pipeline's step that no code hands in for.** A take-back could not hold until a step of the broken edition had ended, and that had no clock.
Such a step now aborts after a deadline.

**Published code after volunteers' own scripts.** A replay gave way to edition 0, which has no code, so the launcher would end with "this run has no published code".
It was found by reading. An edition now says since which step all code is published, and a replay waits for a checkpoint from there on.

**Peers that had rested never left.** That was the simulator's omission, with or without editions. A real peer ends its trainer's wait when it is told that the run is over, and a simulated one now does too.

## Fresh seeds

These were of `states`, `archive` and `disks`, with mixes of `--heavy`, `--target`, `--noise`, `--ahead` and `--editions`. None showed a loss or a wrong result.

Before the stalls were mended, 9 of 1,540 failed: five for the resting peers, and three for a checkpoint that could not be had. Those eight pass with the fixes.
Afterwards 2 of 590 failed, as they do without the fixes. The three that are left are on [the page of such seeds](bugs/seeds-with-overlap-or-noise-fail.md).

A trial in which no simulated peer could start edition 0 again failed 4 of 330. Three were stuck at that edition's steps, and one was not traced.
One of the three also showed an edition beginning in a deserted pipeline, a step before its plan could. That now waits for the step. The simulator still launches edition 0, so it does not test own scripts.

## What is left

- [A move amid a change can leave its checkpoint unsettled](bugs/a-move-leaves-a-changes-checkpoint-unsettled.md).
- [With overlap, an edition's first step aborts](bugs/an-editions-first-step-aborts-with-overlap.md).
- [Own scripts cannot replay across a change](bugs/own-scripts-cannot-replay-across-an-edition.md).
- [Any member can be first with published code's settings](bugs/a-member-gives-an-editions-settings.md).
