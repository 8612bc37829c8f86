# A second reading of the new rules

A model that wrote none of them read the rules of journals 740 to 810 at `9e3d21fb`, and the fault tests that had changed since `3a963ff8`.
It took about a quarter of an hour. The trials were of single modules and classes, and none had real processes. Where no trial is named, a verdict is by reading.

## What broke

Each has a test that fails without its fix.

| Rule | What happened | Fix |
| --- | --- | --- |
| The jury | **A wrong answer.** [A probe left a cache half filled](bugs/a-probe-leaves-a-cache-half-filled.md), and later outputs were off by 150% | It puts a module's attributes back with its buffers |
| The jury | **A wrong answer.** [A bent trainer that waited was a new leader's first voter](bugs/a-new-leaders-first-voter-works.md), and so worked | It lets 15 s pass before it answers that leader. A joiner is left |
| The jury | Two honest trainers with one recipe differed, if their modules held the weights in other orders | Made-up weights follow the recipe's order |
| The jury | A module that skips a layer by a generator of its own was not evaluated. Of 435 pairs of honest answers, 52 differed | It is, if the generator is an attribute. One in a closure is still not seen |
| Shared memory | An answer that came after its request's end kept up to 13 rooms for good | It keeps none |

## Hidden draws

[A rare one can still spoil a repaired cell](bugs/a-rare-hidden-draw-spoils-a-repair.md). No simple rule ends that.

**The sketch is as good as [740](740-a-repeated-pass-proves-itself.md) said only for a difference that is spread out.** It adds rows up before it mixes the columns. These are 1,000 random differences each, in 256 tokens of 1,024 values:

| The difference is in | Taken for under half its size | For under a tenth |
| --- | --- | --- |
| All values | 1 | 0 |
| One token | 49 | 0 |
| One feature of all tokens | 360 | 70 |

**Half of its time on a CPU is the copy that bounds the values.** To read the least and the largest first, and copy only if one is out of bounds, gives the same numbers.
For 2,048 by 2,048 values on a loaded machine, in turn, that took 4.2, 3.3 and 3.2 ms of processor time, against 8.5, 6.9 and 5.8. It is not in the product yet.

## What no probe can see

Of [741's four arguments](741-a-known-answer.md#what-no-probe-can-see):

1. Holds. Age is kept by the process, though. If the sound one of two restarts, the bent one is the older a minute later.
2. Holds, under its assumption.
3. Holds only for a fault whose result some sound machine gives too. A bend between that and the margin, which is a fifth of a tensor or more, is a limit of this probe and not of all. 741 says so.
4. Held only if a weight does not count samples, as the batches had one and two. With the first sample twice it holds for any weight, and is now worded so.

## What held

| Rule | Verdict |
| --- | --- |
| A replica works once borne out | It only withholds work, so a wrong finding costs time. The ballot still decides what counts. It goes by keys, so one person's two machines bear each other out, and are then found by that ballot |
| The newer base | All three judges still want one of two steps, and without overlap the same one as before. The simulator and the audit also hold the weights to that step's |
| Parcels on disk | A ticket is never used twice, its checksum stays in memory, and whatever is lost is computed again |
| Shared memory | The peer stops writing before its final reply, and a room outlasts its tensors. Not tried: the gatehouse, which has its own test, and confined code that changes a room while the peer codes it |
| Residuals | No way was found for a gradient to count twice, but for the serial that 790 names. Any doubt drops the residual |
| Rounds given up early | The new rule only aborts. The quorum for a commit changed only by persons |
| Voices | A quorum grows with its keys, so it meets any set whose absence leaves none |
| A pipeline's roll call | **Weaker**, and no proof before or after, as 801 says. An old disk now passes if over half of all voters, and of one stage's, have missed the later step. It took that of every stage's |

## The tests

**No check of an average, a count or a state was lost.**

| Changed | Verdict |
| --- | --- |
| The judges' bases, the planted newer base, `TestAStepThatNoTrainerHasTheBaseFor…`, a row of `TestWhoWorks…` | Rightly outdated. The wrong base is planted anew |
| `Shorten`, in the search and in `TestChaos` | Gone with its code. Its two planted bugs have other scopes |
| Six plants that named lines of the counts | The same bugs |
| `TestChaos` takes a gradient of another output | Only once for a pass, where it may have drawn unseen, and it is not counted |
| The edition's seed plays one retake in place of 200 | Enough: it fails if no receipt says that a state was named, which was tried |
| `isHaltHopeless`, and slips in `churn` | Stricter |
| The simulator's excuses for a round without a second disk, and for a fence after a disagreement | Narrow, and of time alone. The second also covers step 1 for a peer that never disagreed, in a seed with a mishap |
| `checkRounding` gives a replica without a hand-in 1 s | Follows from its being named at all |
| `TestAnArchiveThatCannotReplay…` has another symptom | **Looser.** It now shows the pause, and nothing shows the missing last checkpoint of its name. The bug is open either way |
| The forger's seed 706006308 is unmarked | It passes with no known fix, as its bug's file says. One retake shows little |
| `TestAStagesOnlyTrainerIsStartedAgainIfItHangs` is unmarked, and now has its state on disk | Narrower, and rightly: without that, a restart would destroy the only copy |
| A volunteer that rests leaves at 1m4s in place of 1m5s | As exact. The second was not traced |
| The alarm's, the guard's, the round's and identities' tests | They only gain a person |
| The residuals' tests, and the differential check's skipping of probes | As strict. The final weights would show a probe that left a gradient behind |

From before:

| | Verdict |
| --- | --- |
| [670](670-judging-the-new-step.md): a repair's clock, and a stage with no trainer | The hard end and the check of progress remain. The simulator's excuse for any fence is still [wider than the rule](731-reading-the-replaced-tests.md#what-is-looser) |
| [710](710-the-storms-of-the-new-step.md): weight 0, sketches in requests, whole bits | Right. Only a pipeline's member with no weight and no contribution is excused, and a drop still needs a state that was truly wrong |
| [661](661-a-stage-that-repairs.md): no abort is wanted | Stricter: whole steps, none of that replica's weight, and one process's result |
| `withArchive` | Its peers gain the standing that real ones have. No assertion changed |
| The ledger storm's two machines | The same draws, and a cut still takes all peers |

Left unread: the changed tests of placement, planning and displays.
