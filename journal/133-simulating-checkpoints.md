# Simulating checkpoints

**Problem.** [The new protocol](130-checkpoints-that-the-ledger-names.md) had had one review, on paper. The simulator's old judge
could not hold it to anything: most of its rules about states were excuses for words, ties and probes. A story in which a trainer
loaded a forgery ended as "misled", and passed.

## The judge

It works every state out from the receipts, and sees what each trainer saves, compares and loads. It believes no report.

| Invariant | Check | A planted break |
| --- | --- | --- |
| 1 | `applies`: the next receipt of the trainer's stage, and that step's average | a replay passes a rollback by |
| 2 | A record has its whole line, its step's history, and bytes that somebody saved. None follows a settled one. | another step's history; a settled record is written again |
| 3 | A file of two keys or an archive is the true state, with its own sketch, and in fair weather on three disks | no wait for disks; a forger's sketch |
| 4 | Two keys, each of which saved those bytes or was appointed and compared them. An archive that keeps up is preferred. | the checker is not waited for; one key checks itself; the archive is passed over |
| 5 | Two computations that share no step; settled only after long; loaded by nobody else before that | each of the three |
| 6 | No record of bytes that a key found unlike its own, and no error goes on that a comparison has shown | the author wins; nobody replays |
| 7 | Every fetch, served chunk, load and export | a save is served to anybody; a joiner loads what is about to be named |
| 8 | No removal from the floor on without three other disks; no load that gives up more than the disk replaces; three copies in the end | one checkpoint is kept; an early reload; no repair |
| 9 | No sound replica is refused outside a tie, no wrong one counts beside a sound witness, and no run pauses without cause | the first hand-in decides |
| 10 | A word for each rollback, no offer that gives up more than it must, and given-up checkpoints are set aside | a rollback unasked; a deletion |

After the storm it wants a new checkpoint and bounded disks, and then ends the run and wants its last step. Each of those has a planted break too.

A model has a *flaw*: an error in the optimizer's state, which no sketch shows. Without it the alarm catches every mishap, and
the comparison of files is never needed. Each computation has a *lineage*, which a checkpoint begins and own saves carry on.
That is how the judge tells two computations from two files of one.

A lone machine's wrong state that was settled by the rules becomes a second truth, and the story goes on.

**Intervals.** Stories have a few dozen steps, so checkpoints come every 3 to 8, and a lone machine's settle after 2 to 6 of those.
Half of the `long` stories keep 16 and 96. `states` draws everything by chance in one story, as most faults below needed three things at once.

## Found on paper

All were taken before the cores were written.

- A liar reports its save first, and so is always drawn. Faults are counted by key, and the draw waits for the others' saves.
- A liar echoes a digest with another size or sketch. The whole snapshot is compared.
- "No better checkpoint for 96 steps" is not "alone for 96 steps".
- A stage's only member is known by the receipts, not by who is heard.
- A second computation must not start from a save, nor a forced replay from an unsettled checkpoint.
- A fetched file must not come back from a restart as an own save.
- One mishap of the archive must not pause the run.

## Found by seeds

The seeds are those of the build of that moment.

| Seed | What happened | The rule now |
| --- | --- | --- |
| **Wrong or lost** | | |
| `ties` 1010477, `lies` 50444 | A machine that was always wrong came back with a new key within three seconds, and agreed with its dead one. That made **a wrong checkpoint of two keys**. With a forger it first passed for collusion. | Both keys must report after the draw. |
| `states` 1458 | Three honest trainers and a liar finished one by one. Two were released as two others stayed, and the run's last step became the liar's. | Three must stay. |
| `disks` 227, `states` 21592 | A step was asked for twice, and the late file passed for the second computation. | Requests are counted, and only the last file is the second. Not asking twice, the first fix, missed a reload in between. |
| `states` 21623 | A checkpoint was written between the word to rewind and its receipt, and the floor rose. | None is written while a rewind waits, and one is carried out only to what nobody is about to delete. |
| `states` 1146 | Before the first checkpoint, `rollback` offered step 0, though the results were there. | A disk reports its span from the first weights. |
| `lies` 50212 | A result that only a moved peer had was given up. | One that is stuck is told of peers of other stages. |
| `states` 10583 | First weights were fixed on two disks, as those who were fetching them counted. | They are listed only once three hold the file. |
| `lies` 50086 | At the end of a run, two replicas that rounding had parted were never retried at half the distance. | The last step does not displace a retry. |
| `disks` 230261 | Two members behind NAT left with other bytes. Their relay had gone, so the last step was never checked. | An archive takes the file first, and gives it to the checker. |
| `disks` 230031 | The archive deleted a deposit for one failed read. | It reads it again. |
| `ties` 1100221 | After that fix, a verdict on equal bytes later passed for the checker's second computation. | Equal digests get no check. |
| `states` 1090015 | Two stages of a pipeline disagreed at once. The later verdict was dropped with the attempt, and a wrong replica trained on. | A late verdict still has both replay. |
| `disks` 1160020 | A peer that had only replayed in a stage deleted its results after a move, while that stage had nobody. | Its floor holds until that stage has gone on. |
| **Dead for good** | | |
| `archive` 12 | Only a live replica had passed a lost result. As a custodian it was "stuck" at the last step, which hid the loss. | `lacking` is a custodian's word, and `stuck` a trainer's. An archive that cannot replay gives its one computation. |
| `lies` 50004 | A liar that was stuck at the last step hid every loss. | Once most have long been stuck, no volunteer's word counts for more than the next one's. |
| `states` 1482 | An archive fetched a lost file for ever, so the loss was always "being counted". | It is `lacking` then. |
| `states` 10061 | Both settled checkpoints were lost, and an older unsettled one was not offered. | Any that is held is. |
| `states` 40660 | Both were lost, the archive led on from an older one, and no joiner was told of it. | That one is listed. |
| `states` 10279 | A replica went on fetching first weights that had given way. | Only the advice names step 0. |
| `states` 3171 | One mishap of the archive tied every later step. | It replays after a tie too. |
| `ties` 123 | A lone machine checked itself against its own wrong checkpoint, for ever. | Not against one of a state that it has given up as wrong. |
| `states` 17 | A record behind the newest was written again and again. | None is written there. |
| `states` 300399 | A result had rotted unread on both disks, and was missed in mid-replay. Both still reported the step that they had given up, which hid the loss. | One that is stuck reports where it is. |
| `states` 1000235 | One stage of a pipeline had a lone member, so no record was settled. Two replicas of another, which rounded differently, replayed from step 0 and tied for ever. | A file of two keys is loaded though its record is not settled. |
| `states` 1270080 | In a pipeline whose trainers make their own first weights, a stage with nobody in it kept step 0 from being offered. | Any peer's word that they do counts. |
| `states` 10330 | Beside a forger, a finishing trainer replayed for ever. | Three times at most. |
| **Time** | | |
| `archive` 30 | During its second computation the archive showed an old sketch under the new step, and so contradicted every trainer. | It shows none then. |
| the joiners' test | A joiner in a small stage was made a custodian, and those fetches kept it out for good. | Only a member is. |
| the same | A joiner's lag was read after the new result was counted. It was never ruled out, and 57 of 58 steps waited. | It is read before. |
| `states` 21215 | A current trainer whose disk lacked an old file was dropped as having no state. | `lacking`, as above. |
| `lies` 50086 | A liar and one honest key were drawn again and again, for 56 s. | Faults since the last checkpoint weigh first. |
| `states` 101021 | Replicas that had been exact were refused, as they reloaded a checkpoint at different times. | A load ends that. |
| `hangs` 9410492005 `--target` | Beside a lone member a joiner had replayed for a minute, and was then moved to another stage. | It is not moved in mid-replay. |
| `states` 264 | With all volunteers dead, the archive's last checkpoint waited for them as custodians. | For 10 s at most. |
| `disks` 66 | The archive would replay only from its own checkpoint, which a lost result had cut off. | Ways that have not failed come first. |

## Left as it is

- A result whose sync has failed is not synced again, as a second sync proves nothing. That disk is one copy short until the floor passes the step.
- An archive that differs from the older of the last two checkpoints has nothing earlier to replay from. It objects on one computation, so a mishap of its own then pauses the run.
- Beside a lone member, a joiner replays every result since the last settled checkpoint. On a line that brings them no faster than they are made, it is in only once steps wait for it, or a checkpoint settles.
- A replica checks that it has the results of a replay, but does not read them first. One that has rotted on every disk costs the live state too.
- Two trainers that end without saying so cannot replay. If they then disagree (`ties` 1280062, by rounding), the last step gets no checkpoint, and stays in their own saves. The judge asks for it only of trainers that say so, or that agree.
- One liar beside one honest replica can stop checkpoints, or hide a loss, until it is revoked.
- Not simulated: runs of older releases, backups' pins, `save_may_wait` by size, real comparisons of tensors, and two archives.

## Wrong guesses

The judge was wrong about as often as the protocol. It held peers to advice that had not reached them, took a pipeline's
sound stage for a sound record, and forgot that a disk says "full" for ten seconds.
Two seeds of open bugs that have nothing to do with states stopped finding them, so scripts strike those now.

## Sweeps

The aim was 50,000 fresh seeds with no failure. **It was missed.** On a machine with a load of 60 to 200, 2 to 20 seeds ran in a second.
About 16,000 ran on earlier builds, and found most of the above. These then ran over `states` (plain, heavy and with a target), `ties`,
`beginning`, `training`, `lies`, `disks` and `hitches`, from seed 1,000,000 on:

| Build | Seeds | Failed |
| --- | --- | --- |
| `ee236fdb`, `4f647a39`, `99f94457` | 4,814 | 16 |
| `efe3c431` | 2,269 | 3 |
| `ca9b88ce` | 4,959 | 8 |

In none of the last eight does a trainer load a wrong state, or is a wrong checkpoint settled. They had seven causes.

| Seed on `ca9b88ce` | Cause | The rule now |
| --- | --- | --- |
| `lies` 1420000 | At the end of the run, plans moved the honest members to a stage that had emptied. The forger was left alone, and **the last record was its unsettled one**. | To move a finishing trainer is as great a flaw as to risk a stage's last copy. One that parts is in no new plan anyway. |
| `states` 1470118 `--heavy` | The checker was moved 60 ms after it had found a difference. Its verdict arrived, but only the stage's own peers were heard, so the author kept its flaw. | An objection counts from anybody who still has files of the stage. |
| `ties` 1461055 | A custodian had fetched the same bytes for an earlier check, and removed them. Its last report still listed them, and made the third disk. | A fetched file counts only by a report from after the agreement. |
| `states` 1450164 | The archive was `lacking` an old file, and had the last result only as a deposit. That passed for being held up. | It is not held up if it has the next result as a deposit. |
| `disks` 1430121 | After faults the usual step took 14 s, so a run without volunteers would have rested only after 42 s. | A run rests once a stage has no volunteer that answers. |
| `disks` 1430132 | A save of a wrong state was brought after a quick replay had passed its step. It stood for the new computation, and disagreed when nobody could replay any more. | Saves that are under way when a state is given up as wrong are dropped. |
| `states` 1450492, and 1470260 `--heavy` | A lone forger kept its state from the archive, which so had no copy. The step waited for its deposit until the last call. | An archive that has no copy, and stands still for 3 s, is waited for only until the deadline. |

1430132 had been taken for the limit of trainers that end without saying so, which was wrong. For 1450164, the first try went by the last receipt's word that it was deposited.
That had a step wait 32 s for an archive which had since lost that result. 1470260 now runs on, and meets [another bug](bugs/an-ended-round-misses-a-new-archive.md).
With these rules, 120 seeds from 1,500,000 on ran in each of `states` (plain and heavy), `lies`, `disks`, `ties` and `archive`. One of the 720 failed, by that bug, as it does without them.

All 24 breaks of the invariants and of liveness were caught, each against its own promise, within 220 seeds. That was on builds before `ca9b88ce`.
Of the older planted bugs that moved to the new code, "a trainer keeps first weights that have given way" was not caught in 80 seeds,
and those of the archive's results and of rounding in `long` were not run to the end.

The last sweep was of `21699c38`, from seeds 7,000,000 and 7,100,000 on, over `states` (plain, heavy and with a target), `lies`, `ties`, `archive` and `disks`.
**4 of 8,400 failed**: [an archive's mishap](bugs/an-archives-mishap-pauses-the-run.md), and [three that are not diagnosed](bugs/three-seeds-with-states-fail.md). On 24 cores, 6,000 seeds took under three minutes.
