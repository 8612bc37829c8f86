# The promises, and what last tried them

Models that had not written the code made these checks, on real processes. *D* is the deadline.

## Since the new rules

| Promises | Commit | Check | Result |
| --- | --- | --- | --- |
| P1 to P4, P7 to P11, P18, P19, P22, P23, P27, P30, P35, P36, P38, P40 to P42, P45, P50 to P52, P55 to P58, P60, P62, P64, P69, P71, P83, P90, P97, P116, P125, P129, P130, P148, P170, P171, P173, P174, P181 to P185 | 3053e163 | [All 13 modes for ten minutes](../915-the-last-storms.md), after 49 swarms with 13,612 pipeline steps | Held, in the part that was tried |
| P5, P6, P12, P33, P43, P44 | 3076dd0d to 3053e163 | Those storms | **Broken.** On the last commit, 35 of 7,981 rounds passed the deadline by over 2 s, one run waited for a lost archive, and one volunteer aborted steps in stages of two. |
| P1 to P4, P7 to P10, P18, P19, P22, P27, P35, P36, P38, P41, P42, P45, P50 to P52, P57, P69, P71, P130, P148, P170, P171, P173, P174 | 511e8d91 to 14a8054b | [21 swarms, with 1,731 pipeline steps and 197 repairs](../830-the-storms-of-the-repairs.md) | Held |
| P5, P6, P12, P64 | 511e8d91 to 14a8054b | Those storms | **Broken** in stages of two, by a collapsed uplink and by [a move](../bugs/a-short-absence-leaves-a-stage-of-one.md). 17 of 5,985 rounds passed the deadline by over 2 s. |
| P1 to P4, P7 to P10, P18, P19, P22, P27, P35, P36, P38, P41, P42, P45, P50 to P52, P69, P71, P130, P170, P171, P173, P174 | 6e25611d to d777d15c | [87 swarms, with 12,435 steps of the new pipeline](../710-the-storms-of-the-new-step.md) | Held |
| P5, P6, P12, P33, P57 | 6e25611d to d777d15c | Those storms | **Broken** by a wrong update, a collapsed uplink, editions, and a faulty lone member, whose pause named too late a step ([since mended](../623-steps-on-wrong-weights.md#every-step-of-a-replay)) |
| P1 to P4, P7, P8, P10, P11, P18, P19, P22, P23, P27, P30, P35, P36, P38, P41 to P43, P45, P50 to P53, P55, P58, P60, P62, P64, P65, P69, P71, P83, P97, P116, P125, P129, P130, P148, P170 to P172, P174, P175 | 4ebe47b5 to 3d87610c | [32 swarms in 13 modes](../601-the-storms-of-protocol-10.md), with 2,997 faults, 8,748 averages recomputed, 1,268 pipeline steps and 706 exports; trials of old images and of the guard | Held, but for the next two rows |
| P57, P173 | 4ebe47b5, 2c66073e | Those storms | **Broken** by [a faulty lone member](../bugs/a-lone-replicas-gradients-wait-for-no-sketch.md), whose passes break P45 too, unless the archive's script keeps up (which held on 89e96a8d), and by a peer's old disk, which is since fixed |
| P5, P6, P12, P33, P44 | 4ebe47b5 to 3d87610c | Those storms | **Broken:** 85 of 9,224 rounds passed the deadline by over 2 s, and small stages aborted or waited beside one fault. One abort [blamed an honest owner](../bugs/an-honest-owner-is-blamed-for-an-abort.md). |
| P1 to P4, P10, P11, P18, P19, P22, P23, P28 to P30, P35, P36, P40 to P43, P45, P50 to P58, P69, P71, P116, P129, P130 | 4554ee63 | 14 storms of six minutes in 14 modes, with 1,564 faults, 7,963 averages recomputed, 644 pipeline steps and 1,076 checkpoints | Held |
| P5, P6, P12, P27, P33, P44 | 4554ee63 | Those storms | **Broken**, and not traced: 18 of 8,128 rounds passed the deadline by over 2 s, 5 took over four deadlines, 7 aborted beside one peer's fault, and one recovery took 102 s. Nine commits had two disks while a member lacked the result. |
| P140 to P142 | 4554ee63 | Six upgrades, from 15125bd6 and 6bd6e28e | Held |
| P30, P104 | 4554ee63 | Trials of the guard and of streams | **Broken** in four ways: see [a lone member's scale](../bugs/a-lone-members-true-scale-stays-absurd.md), since fixed, and [a loss of 0](../bugs/attacks-that-look-like-honest-work.md), for which norms now stand in |
| P1 to P4, P8, P10, P18, P19, P22, P23, P35, P36, P41 to P43, P45, P50 to P57, P60, P64, P69, P71, P83, P97, P130 | 36a8419f | 16 storms in 15 modes, with 3,019 faults, 8,401 averages recomputed, 1,068 pipeline steps and 1,109 checkpoints | Held |
| P5, P6, P12, P27, P33, P68 | 36a8419f | Those storms, and trials | **Broken:** 28 of 8,793 rounds passed the deadline by over 2 s. Three trials broke the rest, and are since fixed. |
| P134, P140 to P142 | 36a8419f | Upgrades from all four older builds, with one and three coordinators, and nine documented programs of 15125bd6 | Held, but for a moved archive's backups, since fixed |
| P56, P62, P71, P130 to P135 | 36a8419f | Two storms with 2,324 commits, 229 exports, 4 restores, 9 rewinds and 604 damaged files | Held |
| P41 to P43, P45, P123, P158 | 36a8419f | Three storms of a PyTorch pipeline, with 165 faults | Held: 799 steps are those of one process |
| P8, P101, P104 | 36a8419f | Trials of streams, moves and several trainers | **Broken** in eight ways, of which three are partly open. Six of 60 draws of streams differ, and were not traced. |
| P1 to P4, P8, P10, P11, P18, P19, P22, P23, P35, P41 to P43, P45, P50 to P57, P60, P64, P69, P159 | 15e1788d | 27 storms, with 3,577 faults, 12,118 rounds, 11,077 averages recomputed and 3,516 pipeline steps | Held. 300 pipeline steps aborted. |
| P5, P6, P12, P27 | 15e1788d | Those storms | **Broken:** 102 rounds passed the deadline, 24 by over 2 s. 48 aborts and 6 commits on too few disks were not fully traced. |
| P30 | 15e1788d | Trials of absurd gradients | **Broken** [after a lone first step](../bugs/a-lone-first-step-blunts-the-absurd-rule.md) and [beside zeros](../bugs/zeros-let-an-absurd-gradient-in.md), which are since fixed. |
| P56, P62, P71, P130, P132, P134, P135 | 15e1788d | Two storms of an hour on tmpfs, with 13,958 commits, 969 exports, 27 restores, 75 rewinds and 1,191 damaged files; trials | The storms lost nothing, but **failed** as an archive refused five exports. A replaced archive **lost** a backup's weights, which is since fixed. |
| P140 | 15e1788d | Upgrades from all four older builds | Held |
| P93, P97, P103, P104, P123 | 15e1788d | Eight runs with 114 faults and 1,552 commits, and trials | Held in the runs. Two trials **broke** P104, and both are fixed. |
| P53 | a6b0732b | Trials of two volunteers that disagree | **Broken** in two ways, of which [one is left in a trial](../bugs/a-disputes-survivor-is-exported.md) |
| P71, P130 | 2dc75685 | Trials of old and damaged disks, and of missed audits | **Broken** in three ways, all since fixed |
| P1 to P4, P7, P8, P18, P19, P22, P23, P35, P36, P38 | e8499618 | 17 storms in 13 modes, with 2,232 faults, 8,515 rounds and 8,029 averages recomputed | Held |
| P10, P50, P52, P55, P63, P69, P83, P90, P129, P159 | e8499618 | Those storms: 28,590 states and 1,137 checkpoints, some of 135 MB | Held, P159 by the whole tensor's error only |
| P5 | e8499618 | Those storms, on a loaded machine | **Broken:** 145 rounds passed the deadline, 43 by over 2 s |
| P11, P27, P60 | e8499618 | Those storms' 396 polite stops, and a trial | **Broken** by a refused leaver and by a commit on one disk, both since fixed |
| P41 to P43 | e8499618 | 1,015 pipeline steps of those storms | None was split, and 96 aborted. One **lacked microbatches**, which is since fixed. |
| P56, P62, P71, P116, P134, P140 | e8499618 | Four storms of 8 to 11 minutes, with 6,245 commits, 9 restores, 17 rewinds and 573 damaged files; trials of editions and upgrades | Held |
| P118, P131, P132 | e8499618 | Trials of rewinds, several archives and scheduled exports | **Broken** in six ways, all since fixed |
| P55, P113, P130, P169 | e8499618 | Seven runs of the ready trainer through editions, rewinds, restores and mishaps | Held: 750 exports are within 1.2e-7 of one process |
| P103 | e8499618 | 1,226 steps of DiLoCo and a global batch, under faults and upgrades | Held |
| P104 | e8499618 | 160 runs with kills in mid-epoch, and trials of streams | 144 runs were exact. Six trials **broke** it, all since fixed. [So was a later one](../bugs/dropout-reshuffles-a-resumed-stream.md). |
| P108, P119 | 9f9dcf2a | The README's commands | Held |
| P9, P116, P129, P132 | 8a6d32c0 | Five storms with 86 editions, and trials | Held in the storms. Five trials **broke** them, all since fixed. |
| P11, P118, P130 | 89cd3624 | Trials of lagging stages, archives and exports | **Broken** in four ways, all since fixed |
| P104, P113, P129 | 9f9dcf2a | Trials of Lightning, upgrades and DiLoCo | **Broken** in six ways, of which two are open |
| P1, P2, P18, P41, P42, P50, P56, P62, P64, P159 | c5232455 | 14 storms, with 260 faults, 799 averages and 342 pipeline steps | Held |
| P97, P103, P123, P168 | c5232455 | 555 steps of the ready trainer, DiLoCo and a global batch, under faults | The weights held. P103 and P123 **broke**, and are fixed. |
| P74, P83, P130 to P135, P140 | c5232455 | Six storms with upgrades, and slow links | Held in the storms. Five trials **broke** them, and two are only partly fixed. |
| P1 to P4, P7, P8, P18, P22, P35, P38, P50 | 1f363f45 | Three storms, with 400 faults and 1,114 averages recomputed | Held |
| P41 to P43 | 1f363f45 | 152 pipeline steps of those storms | None was split. But 37 of 128 aborted with overlap, and 10 of 71 without. |
| P5 | 1f363f45 | The storms | **Broken:** 8 rounds ended over 2 s late |
| P6, P12 | 1f363f45 | A late voter beside newcomers | Broken, and [since fixed](../bugs/one-late-voter-stops-all-newcomers.md) |
| P27 | 1f363f45 | The storms, by the old rule | Three alarms, two of them not examined |
| P33, P44 | 1f363f45 | The storms | One step waited 88 s for an archive that was cut off |
| P108, P119 | f547b5d0 | The README's commands, today's and the release's | Held |
| P113, P115, P120, P126 | f547b5d0 | Trials of `publish` and of a volunteer's limits | **Broken** in ten ways, of which three are open |
| P140 to P142 | 971e3cd2 | Folders of three releases, and their backups | Held, but for one backup of `394f3b0` |
| P130 to P135 | 971e3cd2 | About 160 rewinds, backups, restores and kills | No wrong export in those. Three trials **broke** P130 and P131. |

## Last tried on 15125bd6

| Result | Promises |
| --- | --- |
| Held, in whole or in the part that was tried | P10, P19, P21, P23, P28, P34, P40, P45, P47, P51, P52, P59, P66, P68, P69, P71, P73, P82, P83, P90, P97, P99, P105, P107, P123, P129, P148, P158, P159 |
| Broken. [The list of bugs](known-bugs.md) says which causes are still open. | P9, P11, P20, P24, P30, P36, P53, P55 to P58, P60 to P62, P64, P65, P93, P103, P104, P116 to P118, P125, P156, P168 |

These checks tried no other promise.

## The list

It is what the brief and the documents of release 0.3.0 claim. A source is `[file: section]`, and the [fine print](fine-print.md) has the thresholds that the manual leaves out.
A promise keeps its number when its wording changes, so the rows above are of the wording at their commits.

### The brief

- P1. Each averaging round either commits or aborts. [brief: Promises]
- P2. A committed round gives every member the same byte-identical weighted average over one recorded membership list, each contribution counted exactly once. [brief: Promises]
- P3. Slices cover the whole vector with no gaps or overlaps. [brief: Promises]
- P4. Peers that report zero throughput send their data but aggregate nothing. [brief: Promises]
- P5. No round waits on a straggler past its deadline. [brief: Promises]
- P6. Late peers are dropped and the round is retried, never silently applied. [brief: Promises]
- P7. Plans carry version numbers, and a peer acts only on the newest that it has acknowledged. [brief: Promises]
- P8. Results under an older plan are never mixed with a newer one's. [brief: Promises]
- P9. Killing, pausing, cutting off or restarting a node may cost time, never a right answer. [brief: last paragraph]
- P10. A node with an old or empty disk catches up before it votes or answers. [brief: last paragraph]
- P11. Data confirmed as saved, or irreplaceable, is never lost. [brief: last paragraph]
- P12. The run carries on without recomputable data instead of waiting, and leaves slack. [brief: last paragraph]
- P13. About 640 volunteers (10 Mbit/s to 1 Gbit/s, 5 to 300 ms) in 8 stages average 5 GB (50 MB scaled) every few minutes, in groups of 16 to 64. [brief: opening]
- P14. Slices come from a minimax over measured throughput, and placement makes the slowest link between neighbouring stages as fast as possible. [brief: design]
- P15. A 40-second round survives the death, halfway, of an owner of 12%. [brief: Failures]
- P16. A fall from 400 to 20 Mbit/s does not stretch a 3-second round to 60. [brief: Failures]
- P17. At 640 peers a plan takes seconds, and is rebuilt when 5% leave. [brief: Failures]

### Rounds

- P18. Anybody can recompute a result's every byte and digest from its receipt and the inputs, coded or not. [coding: What a receipt fixes]
- P19. A peer's first hand-in for a step stands unless told `stale`; if the input changes early, the original counts or the peer is dropped. [promises: 1]
- P20. A member that dies once its data is on two other machines stays in the average, marked `unconfirmed`. [promises: 1]
- P21. A stage where all have `--declared-mbit 0` borrows aggregators, or aborts if the run has none. [promises: 2]
- P22. Every round ends within 1.5 *D* + 5 s of its first hand-in (in a pipeline, once the microbatches are over), not counting time without a leader; *D* defaults to 2 minutes. A pipeline's round may end by being called off for a repair, up to three times in a step, and the next has a new clock. That is [weaker than at `3a963ff8`](weakened.md#changed-with-one-clock-and-the-third-open-step). [promises: 3; init -h]
- P23. A late peer is dropped and told why, and only its own hand-in or upload makes it late. [promises: 3]
- P24. Once every contribution is on two machines, no single death, cut or slow link changes the result. [promises: 3]
- P25. A key whose early hand-in aborted a step waits for another's, or for two deadlines, doubling each time. [fine print: The promises]
- P26. A joiner gets in, or is told which deadline would do. [promises: 3]
- P27. A result is on three disks before any trainer sees it, or else on those of all who can keep it by the deadline, and on the archive's. [promises: Under all four]
- P28. A peer that missed a commit gets the same bytes, or a later checkpoint, from any reachable holder. [promises: Under all four]
- P29. Of plain averages, every peer keeps 2 and three keep 96, within 2 GiB and a quarter of `--disk-mb`. [promises: Under all four]
- P30. A step needs half of its stage's voters, or of a pipeline's microbatches, and leaves out norms over 1,000 and weights over 100,000 times the median. [protocol: Who counts]
- P31. A round waits at most 3 s for a silent peer (8 s if others hear it), and 5.5 s for a fallen link that is not recovering. [protocol: Waits]
- P32. Others take a dead or slow owner's slices within the round, and transfers outlive the leader. [protocol: When something fails]
- P33. A step waits endlessly only if paused, without a majority of coordinators, or with a stage that has no trainer, no way to its state or no second disk. [protocol: Waits]
- P34. Averages are lossless by default; coded ones are unbiased and the same bytes for all. [planning: Fewer bits]
- P35. With `--noise`, a round over the error bound is refined before it commits; 0.05 takes about 3 bits a value. [protocol: How fast to send; planning: Fewer bits]
- P36. With `--target`, each member sends the bits that fit that time, and at least one a value. The result has at least 4. [planning: Fewer bits; fine print]
- P37. The figures for plain averaging, against the links' floor, gloo and hivemind. [README: Measured; benchmarks]

### Plans and pipelines

- P38. A receipt is stored only under its step's plan, with that plan's members; peers refuse older plans, and a coordinator lacking the plan decides nothing. [promises: 4]
- P39. Peers move only to mend an unsafe stage or gain 3% of a step. The plan is rebuilt once 5% have gone, and a silent peer keeps its place for 30 s, or in a pipeline for 8. [protocol: Placement]
- P40. A peer whose link costs more than its GPU brings rests, and wakes if fewer than three work in its stage. [protocol: Placement]
- P41. In a pipeline, every stage applies a step or none does. [promises: 1]
- P42. The gradient is a single process's on the step's microbatches. All stages count the same ones, each once, and at least half of the batch; receipts count `lost_microbatches`. [promises: 1; pipeline]
- P43. Others of its stage compute the microbatches of a worker that dies, restarts, freezes, is refused or is far too slow. A step aborts only if repair cannot help. [protocol: Microbatches]
- P44. A step in which nothing moves aborts after *D*, 20 s or three microbatches' time. While any worker's count rises, it has 10 *D* from when it last had more cells than ever. At `3a963ff8`, cells that were only computed again gained it no time. [protocol: Microbatches]
- P45. With overlap, at most three steps are open, each on a state at most three steps old, and no older than its trainer has asked for. An abort voids all, and states stay the same everywhere. [protocol: Microbatches; pipeline: Overlap]
- P46. `cut` divides Llama, GPT-2, Gemma 2, Bloom and Mixtral, keeps tied heads tied, and refuses layers that share or change weights. [pipeline: Cutting a model]
- P47. `bfloat16`, `int8` and `compact` shrink activations to about a half, quarter and seventh, the last two unbiased, and masks travel exactly. [pipeline: Coding activations]
- P48. `plan` prints a step's time, tokens a second, monthly traffic, who would rest, and what would help most. [planning]
- P49. The figures for 640 volunteers at the proportions of 1.3B parameters. [README: Measured; benchmarks]

### States and checkpoints

- P50. A stage's state is the first weights with the committed results applied in order, and nothing else. [checkpoints: invariant 1]
- P51. A pipeline's checkpoint has all stages at one step. [checkpoints: invariant 2]
- P52. A checkpoint needs two agreeing computations, and files synced on three machines, or all that take them in time. [checkpoints: invariant 3]
- P53. A dead or mute author is replaced, and of two that disagree neither wins. [checkpoints: invariants 4, 6]
- P54. What one machine has computed permits no deletion: never in production, and in a trial until 96 steps. After 384 steps or 8 GiB with none settled, a production run waits. [checkpoints: What a checkpoint rests on]
- P55. Only bytes that a checkpoint names are loaded or exported, except a volunteer's own saves at restart. [checkpoints: invariant 7]
- P56. Three custodians, replaced after a death, keep the last two settled checkpoints and every result since the older. [checkpoints: invariant 8]
- P57. With sketches and a sound replica, no gradient from wrong weights counts, an unlike replica replays, and neither side wins a tie. In production two computers agree on the weights of every step. [promises: Under all four; checkpoints: invariant 9]
- P58. Only the organiser gives committed steps up, and their files are set aside, never deleted or served. [checkpoints: invariant 10; promises: Under all four]
- P59. Every 16th step (4th to 256th, by size) has a checkpoint, as does the last before a pause or end. [checkpoints]
- P60. A volunteer deletes or leaves only once it sees a synced way to the same step or a later one, or else says to keep its folder. [checkpoints: When a copy may go]
- P61. A damaged file or full disk gives no wrong answer. [promises: Under all four]
- P62. All that `status` says the archive has is synced and outlasts every volunteer, and new volunteers go on from it. [promises: The archive; archive]
- P63. The archive copies a step with fewer than three disks before the commit, and such a stage waits for it until it says goodbye or is revoked. [promises: The archive]
- P64. An ended run's last step is in the archive, with the script even if every volunteer is killed. [promises: The archive]
- P65. A returning archive recomputes what it missed and pauses the run on a difference; beyond 1,000 steps or 2 GiB it exports nothing newer without `--trust-step`. [archive: While it is away]
- P66. The archive sets a damaged file aside, says so, and never deletes it. [promises: The archive]
- P67. An archive needs 10 states and 128 averages a stage, plus history within `--history-gb`. [archive: Keep an archive]

### Ledger and coordinators

- P68. Rounds go on while a majority of coordinators runs, a minority commits nothing, and a stuck leader loses the lead. [operating; promises: Under all four]
- P69. A coordinator with an old, empty or damaged disk catches up before it votes or answers. [promises: Under all four]
- P70. A damaged ledger is never served, copied, backed up or restored. [promises: Under all four]
- P71. No receipt is lost, within 4,096 a stage and 256 MB; those since the last two checkpoints stay, within those bytes. [promises: Under all four]
- P72. If a peer has seen more than the ledger, the run stops with `The ledger is out of date`. [recovery: An old ledger]
- P73. A waiting coordinator logs why, and a full disk costs only time. [recovery: top, A damaged disk]
- P74. A coordinator is replaced from an empty folder, at its address or, with `resize --without`, a new one. [recovery: Replace a coordinator]
- P75. A coordinator needs 2 GB of disk, and 2 cores, 1 GB and 12 Mbit/s for 640 volunteers, or 12, 8 and 260 for 10,000. [operating]
- P76. A coordinator relays at most `--relay-mbit`, by default 200. [operating: Volunteers behind NAT]

### Guard and security

- P77. A gradient counts with its whole weight or not at all. One that leaps 5 times raises an alarm, one of 25 times is left out, and 3 to 10 alarms in a row suspend its peer. [guard: The rules]
- P78. False weights, wild activations and false averages raise alarms too, and a false slice is computed again. [guard: The rules]
- P79. A peer whose gradients keep pointing against the others', or are zeros, is named, and counts until it is revoked. [guard: What is left to you]
- P80. A peer is not suspended while one other could have caused its alarms. [guard: The rules]
- P81. `status` names suspects, and suspensions outlast restarts until `reinstate` or `--guard off`. [guard; set -h]
- P82. It takes half of a stage's votes to have an honest peer suspended. [threat-model: What a malicious member can still do]
- P83. `revoke` expels a peer within seconds and for good, and `--person` all that person's machines and invites. [revoke -h]
- P84. An invite enrols up to 50,000 machines and does not expire, unless `--uses` or `--expires` says so. [invite -h; operating: Invite volunteers]
- P85. Every connection is TLS 1.3 with keys at both ends, and the local socket admits only its user and root. [threat-model: Who holds what]
- P86. Strangers, revoked keys, spent invites, members' organiser calls, unsigned code, and forged, replayed or oversized messages are refused. [threat-model: What is refused]
- P87. NaNs, values over `--max-weight` or `--max-norm`, and first weights unlike `init --weights` are refused. [threat-model: What is refused]
- P88. A relay cannot read, change or forge what it carries. [protocol: Addresses; volunteering: Networks]
- P89. One key gets at most 4 connections, 32 concurrent calls, and 100 calls and 4 MB a second from a coordinator. [threat-model: What one key can take]
- P90. No input crashes a peer or coordinator, and no unread log holds one up. [promises: Under all four]

### Python client and local API

- P91. `pip install ".[torch]"` on Python 3.11 or later brings the package and command, fetching Go if needed. [pytorch]
- P92. Four changed lines put a PyTorch loop on a swarm. [README: A real model]
- P93. `step` returns the receipt, or `None` if left out or aborted, and the model is then current, also after a restart. [pytorch: Data-parallel]
- P94. Hand-set rates, moving persistent buffers, sparse or complex parameters are refused. [pytorch: Only the average may change the weights]
- P95. Volunteers may differ in torch release, fused kernels, autocast, TF32, `torch.compile` and activation checkpointing. [pytorch: Only the average may change the weights]
- P96. The 13 listed optimizers and 15 schedulers train, and what cannot work is declined at the wrapping, with the reason. [pytorch: Optimizers and schedulers]
- P97. `Sampler` repeats no sample within an epoch, and `deal` gives numbers that are one peer's alone. [pytorch: Data]
- P98. Each update is made twice, and any outside change reloads the run's state. [pytorch: Only the average may change the weights]
- P99. A trainer with another recipe gets `WrongRecipe`, naming the difference. [pytorch: The recipe]
- P100. Everybody loads the same first weights, from the first trainer or `init --weights`, which also serves LoRA. [pytorch: The first weights]
- P101. `average` returns arrays, tensors, lists or dicts of float32, bfloat16 or float16 in their own types and devices, with `counted`. [pytorch: Only averaging]
- P102. Ctrl-C interrupts any call, uncaught `Stopped` exits 0, a frozen peer raises `PeerGone`, and an unpaused hour's silence `Timeout`. [pytorch: When something goes wrong]
- P103. `global_batch` collects about that weight a step, `overlap_until` computes during rounds, and `DiLoCo` averages every `local_steps`. [slow-lines]
- P104. transformers, Lightning and accelerate keep their own accumulation, clipping, scheduler and mixed precision, and resume from the run. [frameworks]
- P105. Any client can average by JSON lines on `peer.sock`, and every error has a listed code and says what to do. [local-api: Requests]
- P106. `save` replies only once the state is on disk. [local-api: Requests]
- P107. `catch_up` mends `dropped`, `aborted`, `stale` and `unavailable` by the way that downloads least. [local-api: A stage's state]

### Ready trainer

- P108. The README's commands train SmolLM2-135M in two stages, and about two minutes later `from_pretrained` loads the export. [README: A real model]
- P109. `shard` packs text, JSON lines, Parquet, CSV and TSV, also compressed, holds 256 samples out, and resumes; `check` reads every shard; `evaluate` gives the held-out loss. [trainer]
- P110. Settings have the listed defaults, and volunteers read only the model's configuration. [trainer: Settings]
- P111. A trainer fetches only its own samples, keeps none on disk, and ends on a damaged one, naming the shard. [trainer: Shards]
- P112. With `data_sha256`, other data is refused. [trainer: Settings]
- P113. Publishing again changes the ready trainer's settings, but for those that the guide lists as fixed. [trainer: In mid-run; public-run: 3]

### Publishing and volunteering

- P114. `publish` pins packages by hash and signs them with the command and files, up to 4 MB packed, 64 MB unpacked and 2,000 files. [publishing]
- P115. It leaves out hidden, ignored and credential files, and refuses links, run secrets, private keys, URL passwords, and Hugging Face, GitHub or AWS tokens. [publishing]
- P116. Volunteers and the archive follow a new edition by themselves from a checkpoint, keeping the optimizer's state, and `set --edition` goes back. [publishing: Changing it]
- P117. Tensors, the optimizer's class and groups, a pipeline's overlap and `fixed.` settings cannot change. [publishing: Changing it]
- P118. An archive keeps the step before each of the last three changes, disk permitting. [publishing: Changing it]
- P119. `volunteer INVITE` checks the code's signature, shows its author, asks once, and trains until the end. [volunteering]
- P120. `--hours` and `--up-limit-mbit` are kept, and `--give-way` takes 15% of a contested line, not 55%. [volunteering]
- P121. `--monthly-gb` counts both directions, leaves with about 5% left, and returns next month. [volunteering]
- P122. `doctor` checks GPU, port, link and disk, estimates a month's traffic, and says whether the machine would work or rest. [volunteering: The doctor]
- P123. Each NVIDIA GPU gets a trainer, with one upload a machine, and a container's trainer can use an outside peer. [volunteering: GPUs]
- P124. Any network will do, behind NAT or `HTTPS_PROXY`. [volunteering: Networks]
- P125. A peer aims at 1 GB and one core (nine in bursts). Its folder has four to seven states and up to 48 averages, within `--disk-mb`. [volunteering: Memory and disk]
- P126. A failed script restarts after 1 s, doubling to 5 minutes, and an interrupted one is killed after 30 s. [volunteering: When it stops and starts]
- P127. `volunteer` exits 0 when the script does or the run stops, and 1 if refused. [volunteering: When it stops and starts]

### Operator's tools

- P128. The first run's commands print an average of 2. [first-run]
- P129. `pause`, `resume`, `stop` and `set` hold from one printed step, in every stage and replay. [operating: Pause, stop and change a run; promises: Under all four]
- P130. `export` checks every byte, and gives the newest model or an error that says why not. [archive: Export the model]
- P131. `--export-every` keeps the last three exports, and retries a failed `--evaluate` or `--publish`. [archive: On a schedule]
- P132. `rewind` and `rollback` change nothing without `--yes`, and volunteers follow by themselves. [recovery: Go back]
- P133. A rollback changes no receipt, covers a whole pipeline, and repeats no lost step's data. [promises: Under all four]
- P134. A successful backup has been read back, and an archive keeps its weights, unless `--best-effort`. [promises: The archive]
- P135. `restore` without `--recover` forgets later steps, whose holders get `lost_history`, and `--trial` leaves the live run alone. [recovery: Restore, After lost steps]
- P136. `scripts/demo` and `scripts/test` work with Go, Python and a C compiler. [README]
- P137. `lab run` exits 0 only if every round committed and no promise broke, and a simulator seed replays exactly. [lab: top, The simulator]

### Upgrades

- P138. Training goes on while coordinators upgrade singly, also to the next protocol, and volunteers restart when they like. [operating: Upgrade]
- P139. A peer that is too old for the run's protocol or `--least-version` exits and says so. [operating: Upgrade; set -h]
- P140. Older folders and backups need no conversion, upgrading coordinators, archive, then peers. [CHANGELOG: Upgrading]
- P141. The archive's newest model, or else the volunteers' states, becomes the first checkpoint. [CHANGELOG: Upgrading]
- P142. Older runs keep their tensors' names and step counts. [CHANGELOG: Upgrading]
- P143. The listed bugs that lost data or gave wrong results are fixed. [CHANGELOG]

### Watching

- P144. `status`, `peers`, `contributions`, `receipts` and `checkpoints` take `--json`. [watching]
- P145. The verdict is `stalled` with no leader, an aborted last round, a stage without worker or state, or a round at 2 *D*. [watching]
- P146. It is `strained` for a suspect, missing coordinator, disputed checkpoint, slow rounds, or a loss that jumped a quarter or stagnated for a quarter of the run. [watching]
- P147. The page is read-only, on loopback two ports up, saves as one file, and remembers 400 rounds (24 steps after a restart). [watching: The page]
- P148. The ledger keeps contributions for each stage's top 20,000. [watching: The page]
- P149. `/readyz` passes once a coordinator has caught up and sees a leader, or a peer is placed and measured. [watching: Metrics and health]
- P150. Every coordinator's metrics cover the whole run, and the documented alert fires when stalled or when none answers. [watching: Metrics and health]
- P151. Every flag is also a variable and a YAML key, winning in that order, and unknown or repeated keys are errors. [watching: Settings]

### Further figures and limits

- P152. Rounds: a slow download or a full disk drops nobody. [promises: 3]
- P153. Rounds: a retry needs no second upload to a live owner, and a broken connection resumes. [protocol: A round, When something fails]
- P154. Rounds: once an upload cannot make the deadline, later steps do not wait for that member until its link recovers. [protocol: When something fails]
- P155. Rounds: for normal values, rates of 1, 2, 3 and 4 give errors of 0.655, 0.102, 0.0236 and 0.00585. [coding: The error]
- P156. Rounds: a lone member's parts lose nothing under `--target`, and `status` names a target that can be met. [fine print]
- P157. Pipelines: a step aborts if its stages' weights differ, by over three times the mean for each loss that was computed again, or if a diverged replica did microbatches. [protocol: Microbatches]
- P158. Pipelines: `microbatch` plus `microbatches_before` is unique in the run, and `held_out` microbatches are only evaluated. [local-api: Microbatches; pipeline]
- P159. Pipelines: a coded output keeps to its `error`, from 0.00001 to 0.1. [local-api: Coded outputs]
- P160. Pipelines: a machine gets no microbatches of a stage that exceeds its smallest GPU or `--stage-memory-mb`. [volunteering: GPUs]
- P161. States: a joiner beside a lone member replays at most 400 steps. [checkpoints: Limits]
- P162. Coordinators: the figures for thousands of volunteers. [operating; benchmarks]
- P163. Coordinators: power cuts of virtual machines lose no commit and no checkpoint. [audit: A power-cut test]
- P164. Guard: the figures for bad and honest peers. [benchmarks: The guard]
- P165. Client: `steps` counts only committed updates, and a parameter that no member used gets none. [pytorch: Data-parallel]
- P166. Client: `step` waits only for a copy when saving, and one of the last trainers waits at exit until the archive has the last step. [pytorch: Saving, When something goes wrong]
- P167. Client: a recipe may have 50,000 tensors and 1 MiB compressed, and a run 100,000 tensors and 256 datasets. [local-api: The recipe, Requests]
- P168. Operator: `--learning-rate-factor` multiplies the scheduler's rate, and replaces the last factor. [operating: Pause, stop and change a run]
- P169. Operator: `init --weights` starts a new run from an export, with its optimizer's state. [pytorch: The first weights]

### Added in 0.3.0

- P170. In production a result is on two disks before it commits, and the receipt names them. [promises: Under all four]
- P171. In production two machines have computed each settled checkpoint, and each export that names no `--step`. [promises: The archive; checkpoints: invariant 5]
- P172. In production, coordinators that cannot prove their disks wait for every archive, so no step that one has seen is decided again. [recovery: When coordinators wait]
- P173. A reply lists as `counted` the names of the peer's inputs that are in the average, or says `unnamed`. [local-api: Requests]
- P174. A trainer gets sealed copies in memory, unless it says that it checks the sums. [local-api: Checking files]
- P175. The guard names zeros, a doubled weight and a flipped sign, and pauses a run whose loss keeps rising beside a suspect. [guard: What is left to you]
- P176. `init` at an address other than loopback makes a production run, and `set --production` holds from the next step. [first-run: A trial or production]
- P177. With several stages, a hand-in counts only in the stage that it names, and after a restore only with its history. [local-api: Requests, After lost steps]
- P178. The two checkpoints with the lowest loss stay. [checkpoints: When a copy may go]
- P179. A resumed stream repeats and skips no sample, or is refused. [frameworks: Iterable datasets]
- P180. In production, code is signed by a key of its own. [publishing: The key that signs it]
- P181. A counted backward pass has the gradient that was made for its very output, or with `repeatable` for one near it. A task with `repeat`, and a sum that was refused, leave no mark. [pipeline; local-api: Microbatches]
- P182. A pipeline member's values are its contributions, folded in the receipt's order. [coding: What a receipt fixes]
- P183. The peer touches no room of shared memory that it has given back. A spoilt or lost parcel on disk costs only passes. [local-api: Shared memory; volunteering: Memory and disk]
- P184. A trainer whose gradient of the common input is unlike that of a larger or older group does not work, whoever leads, unless the model keeps changing with the step. [guard: The rules]
- P185. All machines of a personal invite share one vote, one credit and one ban. [operating: Invite volunteers]
- P186. `recover` takes back from the peers the receipts, settings, checkpoints and bans that an old ledger lacks. [recovery: An old ledger]
- P187. Training goes on through `resize`. [operating: Change the number of coordinators]
- P188. Published code cannot open the volunteer's other files or the peer's key, or signal other programs. [volunteering: The sandbox]
- P189. `pause` frees the GPU within five seconds, others finish the step, and the machine catches up at `resume`. [volunteering: Taking it back]
- P190. The organiser is told only what the manual lists, and the public page has no addresses, errors or suspects. [volunteering: What the organiser is told; watching: The public page]
- P191. The history has every committed step's loss, batch, rate and norm. [watching: The history]
- P192. With short vectors, a trainer holds back only parts of gradients that counted. [promises: 4; slow-lines: Short vectors]
- P193. The guide's commands lead from nothing to an export. [public-run]

### What the documents assume

From [promises: What all of them assume].

- A1. Coordinators are trusted, and members do not lie.
- A2. Some disk that confirmed a step is sound, and its owner comes back.
- A3. A gradient is computed once, and errors within the sketches' tolerance are rounding.
- A4. A trainer checks its own updates.
- A5. A member without a state returns while its result is kept.
- A6. Nobody uses `--force`, or `restore` without `--recover`.
- A7. Progress needs a majority, and a relay or a peer that can be dialled; after a full outage, three of three or four of five.
- A8. Clocks run at about the right speed.
- A9. Two virtual machines are two computers.
- A10. A stage's only member is believed until a second machine replays its steps, and in a trial for good.
- A11. Linux and emulated links stand for reality. [README: Limits]

### Where the documents promise less than the brief

| The brief | The documents |
| --- | --- |
| No round waits on a straggler past its deadline | The bound is 1.5 *D* + 5 s, without time that had no leader. A pipeline's clock starts after its microbatches, which may go 10 *D* without a gain, and up to three repairs start it again. A stage waits without end for a second disk. (P22, P33, P44) |
| Late peers are dropped and the round is retried | A round with under half of its voters aborts, and an aborted step is skipped. Sound peers are now and then dropped too, and in a small stage one volunteer can abort a step. [known-issues] |
| Every member gets the same bytes | A member without a state may be told `gone` (A5). A lying owner's false mean can commit (A1). |
| A fault never costs a right answer | One machine's wrong gradient can count (A3, A10). So can one from wrong weights, if trainers send no sketches. |
| A node with an old disk catches up before it votes | If every coordinator that held a receipt goes back, and no peer or archive that saw it returns in time, steps are decided again (A2). |
| Confirmed data is never lost | In a trial a step may rest on one disk. Receipts expire after 4,096 a stage (P71). |
| The run carries on without waiting | It waits for a person in the cases of [known-issues: The run waits for you]. |
| Placement makes the slowest link between stages as fast as possible | One cost model prices the whole step. [protocol: Placement] |
| 5 GB every few minutes | Without loss that takes 67 minutes at 10 Mbit/s. [planning: Fewer bits] |

### Where the documents contradict each other or the help

- C1. The README's third promise has no wait past the deadline, and [protocol: Waits] lists several.
- C2. [operating] says that training goes on while a majority is up. In [known-issues], two running coordinators of three can wait.
- C3. P33 lists the only endless waits, and [known-issues: The run waits for you] has more.
- C4. P43 has a step abort only if repair cannot help, and [known-issues: Steps that abort needlessly] has the exceptions.
- C5. P24 lets no single death change a closed result, and with `--noise` one can. [promises: 1]
- C6. `--activation-bytes` is "the most" in `init -h`, and the mean coded size in [local-api: Coded outputs].
- C7. An archive needs room for 8 states in `archive -h`, and 10 in [archive].
