# The storms of protocol 10

**Problem.** Protocol 10 changed the terms of a run, the local API, the coding of `--target` and the peer's core at once. A model that wrote none of that checked the promises from outside.

**Method.** Real coordinators, archives and peers ran in network namespaces, each with its own disk, on emulated links. Faults overlapped for 10 to 35 s, and then all had to count again.
Every call and reply was recorded. A judge recomputed every average, state, checkpoint and export with its own arithmetic, which follows `docs/coding.md`.
All 13 modes ran, on new seeds from 60101 to 60196. Two swarms ran for a minute, and the rest for five to nine. One swarm began as a trial and went into production amid a storm, and the rest were in production throughout.

| | |
| --- | --- |
| Swarms | 32, of which 26 had two to six peers, and the rest 13. Four had one coordinator. |
| Faults | 2,997 in 219 minutes |
| Averages recomputed | 8,748, and none was wrong |
| Pipeline steps | 1,268 |
| Checkpoints' files | 1,276 |
| Exports | 706 were checked, and 229 more were refused |
| Commits tested | `4ebe47b5`, `33f567c9`, `2c66073e`, `3e41cfce`, `b8a1bc8f`, and last `3d87610c`, with five swarms and the trial of old images |

The machine had 32 cores and a load of up to 340, so the times say little.

## The promises

The numbers are those of [the list](lists/promises.md).

| Promises | Result |
| --- | --- |
| One outcome, the same bytes, each contribution once, slices and plans: P1 to P4, P7, P8, P18, P19, P35, P36, P38 | Held |
| Old and empty disks, and the ledger: P10, P11, P58, P62, P64, P69, P71 | Held. Three old results could not be had once later checkpoints had replaced them, as P28 allows. Only one rollback of lost steps and two rewinds came about. |
| Pipelines: P41 to P43, P45 | Held, but for the passes of a faulty lone member |
| States, settled checkpoints and exports: P50 to P53, P55, P65, P116, P130 | Held. A faulty lone member wrote four wrong checkpoints, which were never settled, and which only it loaded. |
| Members, the organiser's orders, and limits: P23, P30, P60, P83, P97, P125, P129, P148 | Held |
| Two disks for each commit: P170 | Held in 8,725 commits, 1,615 of them on exactly two. Every disk that a receipt named had the bytes. |
| Two computations behind each export and settled checkpoint: P171 | Held, also beside a lone member that repeated its error |
| The roll call waits for the archive: P172 | Held in 14 reboots. In four trials, all coordinators and volunteers came back on old images, and no step was decided again. |
| Named inputs: P173 | **Broken** once, and [fixed](bugs/an-interrupted-hand-in-seems-not-to-count.md): a peer on an old disk denied an input that counted |
| Sealed and summed files: P174 | Held in 35,863 replies |
| The guard's names and pause: P175 | Held in three trials with kills. A flipped sign was named in 6 steps, zeros in 5, and a doubled weight in 17. The pause came 13 steps into a rising loss, and outlasted a leader. No honest run was paused. But one step [aborted and blamed an honest owner](bugs/an-honest-owner-is-blamed-for-an-abort.md). |
| No gradient of wrong weights: P57 | Held with sketches and two members. **Broken** for [a faulty lone member](bugs/a-lone-replicas-gradients-wait-for-no-sketch.md), once even beside the archive's script, for which steps now wait. Without sketches, which the promise needs, its gradients counted beside two sound members' too. |
| The deadline: P5 | **Broken** as the brief words it: 85 of 9,224 rounds passed it by over 2 s, 72 of them in the small swarms. None passed its hard end (P22). One seed of three peers gave 4 of 320, and 2 of 337 on `009f696a`. |
| One peer's fault aborts no round, and no long wait: P6, P12, P33, P44 | **Broken** as the brief words them, in the ways below |
| Three disks: P27 | Held as the manual words it. By the old rule, 18 commits had too few. In each, the member without a copy had been struck, and was `unconfirmed`. |
| Not exercised | A loss of power, as the disks were in memory and so show no missing sync. PyTorch, coded activations, `output`, backups and restores, upgrades, several archives, stages of over 256, and the promises that are not named above. |

## Aborts and waits

476 of those rounds aborted, 416 of them in the small swarms. A pipeline's step counts once for each stage.

| Rounds | Cause, by the receipt |
| --- | --- |
| 137 | No microbatch counted, or the stage had nobody: its peers were dead, cut off or catching up, or the checker had given their work up |
| 105 | Another stage aborted the step |
| 83 | Too few disks: the members or the archive were gone, full or slow |
| 44 | The stages counted different microbatches, as a member was lost late |
| 38 | Under half of the stage made the deadline |
| 34 | Nobody who was left could aggregate |
| 31 | A replica had been made to err |
| 3 | The organiser went back |
| 1 | The guard blamed an honest owner |

The judge found 22 of them beside at most one peer's fault, and each of those was traced:

- A stage of two has no majority when one replica errs, and aborts when its archive dies or fills up. The manual says both.
- A pipeline's step aborts if a member is lost after its microbatches, or did them on wrong weights.
- Two followed a wipe-out that the judge's window had missed.
- Seven were the checker's own fault: see below.

Ten rounds took over four deadlines. A stage of two waited for an archive that was full, dead or cut off, an edition waited 30 s for the word of members who had gone, or the archive had rightly paused the run. The judge took one such wait for a missed hard end, though its round had not begun.
When all members were wiped amid an edition, the run waited for `set --recipe-from`, as `status` said.
The logs had errors only for full disks and roll calls, and once the advice to check a firewall when a coordinator lost a fifth of its packets. The released build gave that advice too.

## After the last fix

Four more swarms ran on `89e96a8d` for three minutes each, and are not in the figures above. Each had the script in the archive and a stage of one, whose member was made to err 13 times in all.
With 107 faults, 637 averages and 134 exports, no gradient of wrong weights counted, and every state and export was right. The 18 aborts were for those errors, for two rewinds, and for an archive that was down, full or not reached in time.

## What changed in the checker

The limits are as they were, and so is the arithmetic, with the sums of `docs/local-api.md` added.

| Change | Why |
| --- | --- |
| Whoever first hears of a commit reads every machine's files of that step, and the judge compares them with its own coded bytes | A receipt only claims its disks |
| The judge counts the keys whose trainers really made each update on the way to an export or a settled checkpoint | A record only claims its computations |
| Half of the trainers check sums, and the others trust sealed files. All name their inputs. | Both ways are new |
| New scenes: all coordinators reboot while the archive is down, and a lone member gets one update wrong in every replay. Exports are asked for in every storm. | Nothing else tries the new rules |
| Faults work with as few as two peers, and a storm spoils fewer disks than a stage has members | Small stages find the most |
| The organiser follows `status` to `rewind` or `set --recipe-from`. A rewind that it ordered is no loss, but must have had a wrong state as its cause. | Two swarms stood still for want of that word |
| A trainer keeps its work ahead when it replays an aborted step | See below |

**It still fails what is wrong.** It caught each of 15 ways of doctoring a record. Two trials were then judged as if in production: 80 of 118 commits were on one disk, 28 of 49 exports rested on one machine, and 13 had wrong weights.
In a trial, the old images decided three steps again.

## Wrong guesses

- With overlap, a lone member aborted one step in four long after the last fault, and I took that for a regression. The checker's trainer gave up its work ahead on any aborted receipt, even one that it only replayed for a checkpoint.
  So each abort caused the next. With that mended, the same seed had 12 aborted steps in place of 31. The manual had not said what to do, and now does. [An earlier storm](bugs/lone-members-checkpoints-abort-steps-with-overlap.md) may have had this cause.
- The organiser once revoked the live archive on the word of an old line in a log, and that archive then exited as it should.
- The first two trials of the guard looked for suspects in the wrong place. The page had named them.
- A `recipe` call that hung for 30 s after a cut was no dead connection, but the wait for an edition's majority.
