# The promises, and what last tried them

Models that had not written the code made these checks, on real processes. *D* is the deadline.

## Since the new rules

| Promises | Commit | Check | Result |
| --- | --- | --- | --- |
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

It is what the brief and the documents of `15125bd6` claim. A source is `[file: section]`.
The new rules have since changed P27, P30, P42, P43, P56, P60, P63, P65, P77 to P81, P130, P152 and P157: the manual has today's wording.
Release 0.3.0 adds P170 and the later ones, and changes P36, P54, P84 and P161.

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
- P22. Every round ends within 1.5 *D* + 5 s of its first hand-in (in a pipeline, once the microbatches are over), not counting time without a leader; *D* defaults to 2 minutes. [promises: 3; init -h]
- P23. A late peer is dropped and told why, and only its own hand-in or upload makes it late. [promises: 3]
- P24. Once every contribution is on two machines, no single death, cut or slow link changes the result. [promises: 3]
- P25. A key whose early hand-in aborted a step waits for another's, or for two deadlines, doubling each time. [promises: 3]
- P26. A joiner gets in, or is told which deadline would do. [promises: 3]
- P27. A result is on three members' disks, or all that remain and have room, before any trainer sees it. [promises: Under all four]
- P28. A peer that missed a commit gets the same bytes, or a later checkpoint, from any reachable holder. [promises: Under all four]
- P29. Of plain averages, every peer keeps 2 and three keep 96 (1,000 for an `unconfirmed` member), within 2 GiB and a quarter of `--disk-mb`. [promises: Under all four]
- P30. A step needs half its stage's weight or contributors, and leaves out norms over 1,000 and weights over 100,000 times the median. [protocol: Who counts]
- P31. A round waits at most 3 s for a silent peer (8 s if others hear it), and 5.5 s for a fallen link that is not recovering. [protocol: Waits]
- P32. Others take a dead or slow owner's slices within the round, and transfers outlive the leader. [protocol: When something fails]
- P33. A step waits endlessly only if paused, unbegun, without a majority of coordinators, or without a way to its state. [protocol: Waits]
- P34. Averages are lossless by default; coded ones are unbiased and the same bytes for all. [planning: Fewer bits]
- P35. With `--noise`, a round over the error bound is refined before it commits; 0.05 takes about 3 bits a value. [protocol, planning: Fewer bits]
- P36. With `--target`, each member sends the 1 to 8 or 32 bits that fit 90% of that time, and the result has at least 4. [protocol: Fewer bits]
- P37. 640 peers average 50 MB in 1.09 times the floor, and gloo takes 1.8 to 4.2 times as long on unequal links. [README: Measured]

### Plans and pipelines

- P38. A receipt is stored only under its step's plan, with that plan's members; peers refuse older plans, and a coordinator lacking the plan decides nothing. [promises: 4]
- P39. Peers move only to mend an unsafe stage or gain 3% of a step, and a silent one keeps its seat for 30 s. [protocol: Placement]
- P40. A peer whose link costs more than its GPU brings rests, and wakes if fewer than three work in its stage. [protocol: Placement]
- P41. In a pipeline, every stage applies a step or none does. [promises: 1]
- P42. The gradient is a single process's, unless a peer dies or is left out; receipts count `lost_microbatches`. [pipeline]
- P43. A silent peer's microbatches are dealt again, after dealing only if a stage would lack over 15%, and none counts twice. [protocol: Microbatches]
- P44. Stuck microbatches hold a step for one to about ten deadlines. [protocol: Microbatches]
- P45. With overlap, at most two steps are open, an abort voids both, and states stay the same everywhere. [protocol: Microbatches; pipeline: Overlap]
- P46. `cut` divides Llama, GPT-2, Gemma 2, Bloom and Mixtral, keeps tied heads tied, and refuses layers that share or change weights. [pipeline: Cutting a model]
- P47. `bfloat16`, `int8` and `compact` shrink activations to about a half, quarter and seventh, the last two unbiased, and masks travel exactly. [pipeline: Coding activations]
- P48. `plan` prints step time, tokens a second, days, monthly GB and the best remedy, aiming at 15% accuracy. [planning; benchmarks: The real job]
- P49. At 1.3B proportions, 160 volunteers' median step takes 13.4 to 16.0 s, and 640's 12.8 s. [benchmarks: The real job]

### States and checkpoints

- P50. A stage's state is the first weights with the committed results applied in order, and nothing else. [checkpoints: invariant 1]
- P51. A pipeline's checkpoint has all stages at one step. [checkpoints: invariant 2]
- P52. A checkpoint needs two agreeing computations, and files synced on three machines, or all that take them in time. [checkpoints: invariant 3]
- P53. A dead or mute author is replaced, and of two that disagree neither wins. [checkpoints: invariants 4, 6]
- P54. A lone member's checkpoint permits no deletion until 96 steps alone, or 384 steps or 8 GiB without a settled one. [checkpoints: invariant 5, What a checkpoint rests on]
- P55. Only bytes that a checkpoint names are loaded or exported, except a volunteer's own saves at restart. [checkpoints: invariant 7]
- P56. Three custodians, replaced after a death, keep the last two settled checkpoints and every result since the older. [checkpoints: invariant 8]
- P57. With sketches and a sound replica, no gradient from wrong weights counts, an unlike replica replays, and neither side wins a tie. [promises: Under all four; checkpoints: invariant 9]
- P58. Only the organiser gives committed steps up, and their files are set aside, never deleted or served. [checkpoints: invariant 10; promises: Under all four]
- P59. Every 16th step (4th to 256th, by size) has a checkpoint, as does the last before a pause or end. [checkpoints: When one is made]
- P60. A stopping peer stays while its files are needed, or until nobody has asked for a minute. [checkpoints: When one is made]
- P61. A damaged file or full disk gives no wrong answer. [promises: Under all four]
- P62. All that `status` says the archive has is synced and outlasts every volunteer, and new volunteers go on from it. [promises: The archive; operating: Go back]
- P63. The archive copies a step of one or two members before the commit, if it can in time. [promises: The archive]
- P64. An ended run's last step is in the archive, with the script even if every volunteer is killed. [promises: The archive]
- P65. A returning archive recomputes what it missed and pauses the run on a difference; beyond 1,000 steps or 2 GiB it trusts volunteers, and says so. [operating: Keep an archive]
- P66. The archive sets damaged files aside, refetches them and warns. [operating: Keep an archive]
- P67. An archive needs 8 states and 128 averages a stage, plus history within half the disk's room or `--history-gb`. [operating: Keep an archive]

### Ledger and coordinators

- P68. Rounds go on while a majority of coordinators runs, a minority commits nothing, and a stuck leader loses the lead. [operating; promises: Under all four]
- P69. A coordinator with an old, empty or damaged disk catches up before it votes or answers. [promises: Under all four]
- P70. A damaged ledger is never served, copied, backed up or restored. [promises: Under all four]
- P71. No receipt is lost, within 4,096 a stage and 256 MB; those since the last two checkpoints stay, within those bytes. [promises: Under all four]
- P72. If a peer has seen more than the ledger, the run stops with `The ledger is out of date`. [recovery: An old ledger]
- P73. A waiting coordinator logs why, and a full disk costs only time. [recovery: top, A damaged disk]
- P74. A coordinator is replaced from an empty folder, at its address or, with `retire`, a new one. [recovery: Replace a coordinator]
- P75. A coordinator needs 2 GB of disk, and 2 cores, 1 GB and 12 Mbit/s for 640 volunteers, or 12, 8 and 260 for 10,000. [operating]
- P76. A coordinator relays at most `--relay-mbit`, by default 200. [operating: Volunteers behind NAT]

### Guard and security

- P77. A gradient over 5 times the usual size loses weight, and 3 to 10 in a row suspend its peer. [guard: The rules]
- P78. Three false weights (20 times the usual, or 4 times its microbatches), wild activations (5 times) or false averages in a row suspend. [guard: The rules]
- P79. An agreement that stays below 0 cuts weight to a sixteenth, and suspends after 48 steps. [guard: The rules]
- P80. A first alarm changes nothing unless 5 times beyond its limit, and a newcomer has at most 20 times the heaviest veteran's weight for 8 steps. [guard: The rules]
- P81. `status` names suspects with reasons, receipts show `claimed_weight`, and suspensions outlast restarts until `reinstate` or `--guard off`. [guard; set -h]
- P82. One key cannot have an honest peer suspended. [threat-model: What a malicious member can still do]
- P83. `revoke` expels a peer within seconds and for good, and `--person` all that person's machines and invites. [revoke -h]
- P84. An invite enrols for a week and 50,000 uses by default. [invite -h]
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
- P94. Hand-set rates, moving persistent buffers, sparse or complex parameters are declined, and a NaN gradient is left out. [pytorch: Data-parallel]
- P95. Volunteers may differ in torch release, fused kernels, autocast, TF32, `torch.compile` and activation checkpointing. [pytorch: Data-parallel]
- P96. The 13 listed optimizers and 15 schedulers train, and what cannot work is declined at the wrapping, with the reason. [pytorch: Optimizers and schedulers]
- P97. `Sampler` repeats no sample within an epoch, and `deal` gives numbers that are one peer's alone. [pytorch: Data]
- P98. Each update is made twice, any outside change reloads the run's state, and the third in a row is an error. [pytorch: What keeps the replicas one model]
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
- P109. `shard` packs text or `.jsonl`, also gzipped, holding 256 samples out; `check` reads every shard; `evaluate` gives the held-out loss. [trainer]
- P110. Settings have the listed defaults, and volunteers read only the model's configuration. [trainer: Settings]
- P111. A trainer fetches only its own samples, keeps none on disk, and ends on a damaged one, naming the shard. [trainer: Shards]
- P112. With `data_sha256`, other data is refused. [trainer: Settings]
- P113. Publishing again changes settings, except the model, `stages`, and a pipeline's `rows`, `microbatches` or longer samples. [trainer: In mid-run]

### Publishing and volunteering

- P114. `publish` pins packages by hash and signs them with the command and files, up to 4 MB packed, 64 MB unpacked and 2,000 files. [publishing]
- P115. It leaves out hidden, ignored and credential files, and refuses links, run secrets, private keys, URL passwords, and Hugging Face, GitHub or AWS tokens. [publishing]
- P116. Volunteers and the archive follow a new edition by themselves from a checkpoint, keeping the optimizer's state, and `set --edition` goes back. [publishing: Changing it]
- P117. Tensors, the optimizer's class and groups, and `fixed.` settings cannot change. [publishing: Changing it]
- P118. An archive keeps the step before each of the last three changes, disk permitting. [publishing: Changing it]
- P119. `volunteer INVITE` checks the code's signature, shows its author, asks once, and trains until the end. [volunteering]
- P120. `--hours` and `--up-limit-mbit` are kept, and `--give-way` takes 15% of a contested line, not 55%. [volunteering]
- P121. `--monthly-gb` counts both directions across restarts, leaves with about 5% left, and cuts all traffic at 98%. [volunteering: A monthly cap]
- P122. `doctor` checks port, link, disk and settings, and exits 1 if the machine could not take part. [volunteering: The doctor]
- P123. Each NVIDIA GPU gets a trainer, with one upload a machine, and a container's trainer can use an outside peer. [volunteering: GPUs]
- P124. Any network will do, behind NAT or `HTTPS_PROXY`. [volunteering: Networks]
- P125. A peer takes about 1 GB, one core (five in bursts), and about four states plus recent averages, within `--disk-mb`. [volunteering: Memory and disk]
- P126. A failed script restarts after 1 s, doubling to 5 minutes, and an interrupted one is killed after 30 s. [volunteering: When it stops and starts]
- P127. `volunteer` exits 0 when the script does or the run stops, and 1 if refused. [volunteering: When it stops and starts]

### Operator's tools

- P128. The first run's commands print an average of 2. [first-run: 4]
- P129. `pause`, `resume`, `stop` and `set` hold from one printed step, in every stage and replay. [operating: Pause, stop and change a run; promises: Under all four]
- P130. `export` needs only the archive's folder, checks every byte or fails, and warns of later, abandoned or damaged steps. [operating: Export the model]
- P131. `--export-every` keeps the last three exports, and retries a failed `--evaluate` or `--publish`. [operating: On a schedule]
- P132. `rewind` and `rollback` change nothing without `--yes`, and volunteers follow by themselves. [operating: Go back]
- P133. A rollback changes no receipt, covers a whole pipeline, and repeats no lost step's data. [promises: The archive]
- P134. A successful backup has been read back, and an archive keeps its weights, unless `--best-effort`. [promises: The archive]
- P135. `restore` forgets later steps, whose holders get `lost_history`, and `--trial` leaves the live run alone. [recovery: Restore, After lost steps]
- P136. `scripts/demo` and `scripts/test` need no root. [README: Two commands]
- P137. `lab run` exits 0 only if every round committed and no promise broke, and a simulator seed replays exactly. [lab: top, The simulator]

### Upgrades

- P138. Within a protocol version, rounds go on while coordinators upgrade singly, and volunteers restart when they like. [operating: Upgrade]
- P139. A peer older than protocol 8 or `--least-version` exits and says so. [protocol; set -h]
- P140. Older folders and backups need no conversion, upgrading coordinators, archive, then peers. [CHANGELOG: Upgrading]
- P141. The archive's newest model, or else the volunteers' states, becomes the first checkpoint. [CHANGELOG: Upgrading]
- P142. Older runs keep their tensors' names and step counts. [CHANGELOG: Upgrading]
- P143. The 13 listed bugs that lost data or gave wrong results are fixed. [CHANGELOG: Fixed]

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

- P152. Rounds: a slow download drops a member only if fewer than three could otherwise keep the result. [promises: 3]
- P153. Rounds: a retry needs no second upload to a live owner, and a broken connection resumes. [protocol: A round, When something fails]
- P154. Rounds: once an upload cannot make the deadline, later steps do not wait for that member until its link recovers. [protocol: When something fails]
- P155. Rounds: for normal values, 1, 2, 3 and 4 whole bits give errors of 0.567, 0.131, 0.0348 and 0.00927. [coding: The error]
- P156. Rounds: a lone member's parts lose nothing under `--target`, and `status` names a target that can be met. [protocol: Fewer bits]
- P157. Pipelines: a step aborts if stages count differently though nobody was lost, or if a diverged replica did microbatches. [protocol: Microbatches; local-api: Sketches]
- P158. Pipelines: `microbatch` plus `microbatches_before` is unique in the run, and `held_out` microbatches are only evaluated. [local-api: Microbatches; pipeline]
- P159. Pipelines: a coded output keeps to its `error`, from 0.00001 to 0.1. [local-api: Coded outputs]
- P160. Pipelines: a machine gets no microbatches of a stage that exceeds its smallest GPU or `--stage-memory-mb`. [volunteering: GPUs]
- P161. States: a joiner beside a lone member replays at most 112 steps. [checkpoints: Limits]
- P162. Coordinators: a leader of 2,560 took 2.8 cores and 1.1 GB, and one of 10,000 that move no vectors 6 cores and 2.8 GB. [benchmarks: Scale]
- P163. Coordinators: nine power cuts of virtual machines lost none of 5,427 commits and 885 checkpoint files. [audit: A power-cut test]
- P164. Guard: with bad peers the final loss stayed within 0.9%, and no honest peer was suspended in 103,000 member-steps. [benchmarks: The guard]
- P165. Client: `steps` counts only committed updates, and a parameter that no member used gets none. [pytorch: Data-parallel]
- P166. Client: `step` waits only for a copy when saving, and one of the last trainers waits at exit until the archive has the last step. [pytorch: Saving, When something goes wrong]
- P167. Client: a recipe may have 50,000 tensors and 1 MiB compressed, and a run 100,000 tensors and 32 datasets. [local-api: The recipe, Requests]
- P168. Operator: `--learning-rate-factor` multiplies the scheduler's rate, and replaces the last factor. [operating: Pause, stop and change a run]
- P169. Operator: `init --weights` starts a new run from an export, with its optimizer's state. [pytorch: The first weights]

### Added in 0.3.0

- P170. In production a result is on two disks before it commits, and the receipt names them. [promises: Under all four]
- P171. In production two machines have computed each settled checkpoint, and each export that names no `--step`. [promises: The archive; checkpoints: invariant 5]
- P172. In production, coordinators that cannot prove their disks wait for every archive, so no step that one has seen is decided again. [CHANGELOG: Upgrading]
- P173. A reply lists as `counted` the names of the peer's inputs that are in the average, or says `unnamed`. [local-api: Requests]
- P174. A trainer gets sealed copies in memory, unless it says that it checks the sums. [local-api: Checking files]
- P175. The guard names zeros, a doubled weight and a flipped sign, and pauses a run whose loss keeps rising beside a suspect. [guard: What is left to you]
- P176. `init` at an address other than loopback makes a production run, and `set --production` holds from the next step. [first-run: A trial or production]
- P177. With several stages, a hand-in counts only in the stage that it names, and after a restore only with its history. [local-api: Requests, After lost steps]
- P178. The two checkpoints with the lowest loss stay. [checkpoints: When a copy may go]
- P179. A resumed stream repeats and skips no sample, or is refused. [frameworks: Iterable datasets]
- P180. In production, code is signed by a key of its own. [publishing: The key that signs it]

### What the documents assume

From [promises: What all of them assume], unless marked.

- A1. Coordinators are trusted, and members do not lie.
- A2. At most one coordinator has a bad disk at a time; a lone one depends on its disk.
- A3. A lone member's hardware does not repeat an error, and errors within the sketches' tolerance are rounding.
- A4. A second disk takes each step in time.
- A5. A member without a state returns while its result is kept.
- A6. Nobody uses `--force` or `restore`.
- A7. Progress needs a majority, and a relay or dialable peer; after a full outage, three of three or four of five.
- A8. Clocks run at about the right speed.
- A9. Custom trainers check `result_sum`, send states and sketches, and update twice. [also promises: Under all four]
- A10. A public run has an archive running the script, and a secret key. [threat-model]
- A11. Linux and emulated links stand for reality: GPUs, macOS, Windows and home routers are untested. [README: Limits; volunteering: Networks]

### Where the documents promise less than the brief

Each is a bug.

**"No round waits on a straggler past its deadline."**

- B1. The bound is 1.5 *D* + 5 s (185 s by default), excluding leaderless time (P22). Resent parts, downloads and a slow archive are awaited past *D*. [protocol: Waits; known-issues]
- B2. A pipeline's deadline starts after its microbatches, which one peer can hold for about ten deadlines. [promises: 3; protocol: Microbatches]
- B3. Steps wait for a slow joiner that trails for minutes, and indefinitely for a trainer that names no state. [known-issues; protocol: Placement]

**"Late peers are dropped and the round is retried, never silently applied."**

- B4. Sound peers are dropped too. One paused peer can abort a pipeline's step, one slow downlink nearly empty its stage, and one member of three abort one step in 65. Aborted steps are skipped, not retried. [known-issues; local-api: Requests]

**"A committed round gives every member the same byte-identical weighted average … each contribution counted exactly once."**

- B5. A lone member can commit a wrong average. An owner's false mean can commit, and did in the audit; liars can make it zeros. [A3; threat-model; audit: What failed]
- B6. A member may never get its average (`gone`): 2 GiB holds 42 results of 50 MB, and of 5 GB only the last 2 are kept (P29, A5).
- B7. Stages may commit different microbatches, one lacking over a fifth. [promises: 1; README: Measured]

**"A peer acts only on the newest plan it has acknowledged."**

- B8. README's fourth promise omits this sentence, and no document mentions acknowledging: a peer only refuses plans older than the one it "follows". [promises: 4]

**"… may cost time, but never a right answer."**

- B9. This holds "except as the known issues say": 22 of 53,394 storms fail, and 24 of 10,290 with overlap or editions; two disagreeing replicas can both train on. [README; known-issues]
- B10. While others restart, one key can commit any gradient alone. [known-issues]
- B11. Gradients from wrong weights can count without sketches, within their tolerance, or from a stateless trainer after a rollback. [promises: Under all four, assumptions]

**"A node that comes back with an old or empty disk catches up before it votes or answers."**

- B12. A lone coordinator's old disk "may decide steps again". One coordinator is the default, and no other can ever join it. [A2; init -h]
- B13. Two old disks of three can lose receipts. [A2]

**"Never lose data that was confirmed as saved, or data that can't be replaced." "Leave some slack."**

- B14. A committed step or checkpoint can rest on one disk, when others are slow or full (P27, A4).
- B15. By default no archive exists, so the weights are only on volunteers' disks; `init --weights` leaves its file on one coordinator. [operating: Install, Keep an archive]
- B16. Receipts, the recorded membership lists, expire after 4,096 a stage (14 hours of 12-second steps) or 256 MB (P71).

**"Other data may be recomputed, so carry on without it instead of waiting."**

- B17. A lone coordinator off for a minute waits for a person unless most peers return; two sound coordinators of three wait after one restarts. The remedy, `--force`, gives the promises up. [known-issues; A6]
- B18. After an edition, joiners can wait about 100 steps, and a stage 30 minutes. [known-issues; publishing: Changing it]

**"At 640 peers, a plan must still come out in seconds and be rebuilt when 5% of peers leave."**

- B19. No document promises a planning time or a rebuild at 5%; "a few deaths need no plan". [protocol: Placement]

**"Slice sizes come from a minimax optimization"; "the slowest link between neighbouring stages is as fast as possible"; the 12% owner; the fall to 20 Mbit/s.**

- B20. The documents promise only larger slices for faster peers, and a cost model. For the two named failures they promise that slices move within the round, but give no cost short of the hard end, and no benchmark. [protocol: A round, Placement, When something fails; benchmarks]

**"Every few minutes, groups of 16 to 64 peers must average a 5 GB gradient vector."**

- B21. Lossless, that takes 67 minutes at 10 Mbit/s, and about 6 at 3 bits. The only benchmark of a round of 5 GB has 16 peers and predates the last release. [planning: Fewer bits; benchmarks: Averaging]

### Where the documents contradict each other or the help

- C1. README and [promises: 3] head with no wait past the deadline; [protocol: Waits] lists three. [audit] fails a 9.0 s round at *D* = 6 s, which the hard end (14 s) and the judge in [lab] allow.
- C2. The help says "never wrong", and README excepts only known issues; [promises] assumes more, and [audit] committed a false mean.
- C3. [audit] reports failures in `poll` (receipts' weights) and `editions-archive`; [known-issues] lists neither. (Journal entry 266 puts the first down to the judge.)
- C4. [operating] says rounds go on with a majority; in [known-issues], two running coordinators of three wait.
- C5. P27 needs three disks unless members are gone or full; [protocol: Waits] and A4 also commit past a slow one.
- C6. Disagreeing replicas abort steps (P57; [recovery: Replicas that differ]); in [known-issues] both can train on.
- C7. P33 lists the only endless waits; [protocol: Placement] adds a stateless trainer, and [recovery] a coordinator that may be old.
- C8. After dealing, [pipeline] says a stage simply lacks a dead peer's microbatches; [protocol] waits above 15%; README reports over a fifth lost.
- C9. `pause -h` and `set -h` say the next step; with overlap a pause begins up to two steps on [protocol: Microbatches], and an edition after a checkpoint, even later than printed [known-issues].
- C10. Every flag is a variable (P151); the help gives none for `set`'s settings, `--yes`, `--to`, `--accept`, `--person`, `--dry-run` or `rewind --stage`.
- C11. [volunteering] says to give `doctor` your volunteering flags; `doctor` refuses `--hours`, `--up-limit-mbit`, `--bind`, `--disk-mb`, `--no-ask-router` and most others as unknown.
- C12. `--activation-bytes` is "the most" in `init -h`, half the limit in [pipeline], and the mean coded size in [local-api: Coded outputs].
- C13. `--disk-mb` needs 3 states in `peer -h`; the folder holds about four in [volunteering].
- C14. `--up-limit-mbit` is "never" exceeded in the help and [volunteering]; [threat-model] adds half-second bursts and TCP's bytes.
- C15. [guard] cuts gradients over 5 times the usual, or 25 at first; [threat-model] lets 10, and sometimes 50, pass.
- C16. README says wild gradients are suspended; [guard] exempts lone members and alarms that one other key could have caused.
- C17. `archive -h` says the weights "rest on no volunteer"; a late or long-absent archive trusts theirs [operating: Keep an archive].
- C18. A slow link is tolerated for about 4 s in [promises: 3], and 5.5 s in [protocol: Waits].
- C19. "Vectors go only between peers" [architecture], and a coordinator needs 12 Mbit/s [operating]; by default each relays up to 200.
