# Checking checkpoints from outside

[Checkpoints](130-checkpoints-that-the-ledger-names.md) replaced all that decided on states, and the guard and the relay came in the same build. So the last check of the promises said nothing of it.
Somebody who wrote none of that listed the promises anew, ported both outside harnesses, and ran them. [The manual](../docs/audit.md) has the last outcome, and this page the rest.

## What it found

No storm had a wrong average, and none gave a trainer another's wrong state. Five ways to a wrong model were found, all in stages of one to three, and all are fixed.
The first two came from trials that the build before checkpoints had passed.

| | What happened | Why | Trial |
| --- | --- | --- | --- |
| 1 | One replica erred once, and that step's result was lost. It trained on alone for 164 steps, and two sound peers then loaded its state. | Its second computation began at a checkpoint that it had computed once, and so agreed with the first. | `unvouched` |
| 2 | A sound follower loaded a faulty member's state of step 128. | The follower's saves were left out for differing from the receipts' sketch, which was that member's own. | `sound-follower` |
| 3 | A replica that a receipt had refused restarted, and committed 59 steps on the refused weights. | Any load excused the receipts before it, also a load of the very state that they spoke of. A storm showed the load, and a script the rest. | `refused` |
| 4 | An archive returned, found that a lone member's checkpoint was wrong, and adopted it. `status` said `healthy`, and later checkpoints had the basis `archive`. | To rule out a mishap of its own it replayed, but from that member's checkpoint before. | `objection` |
| 5 | In a storm, `rollback` went to a step that only one running trainer had, which had erred. That one trained on alone, and the sound peer never got in. | A stuck trainer's own step counted as one that could be made. | `ahead` |

The fourth was nearly missed. A key that lied anew in every file was objected to, as no two of its checkpoints fitted together. Only the list of what the archive had loaded showed that a single, consistent lie would pass.

Smaller ones, each since fixed:

- After a rewind, each start of the archive took 30 to 50 s, as it asked the ledger about every file that it had set aside, one after another. One run ended meanwhile, and its export lacked 42 steps. With the fix and the same seed, it mostly took 2 s.
- The guard cut honest newcomers in a calm pipeline, from 22 microbatches to the weight of 8.
- An archive set its own first weights aside, 10 ms after it had saved them, and a volunteer's took their place.
- `export --step 0` exported the newest checkpoint.
- Of two rewinds at once, to different steps, both said that they were done.

Still open: in `target-pipeline` a moved peer sits out two or three steps, where the rule excuses one. It failed so on all three builds on which it ran, and the rule was left as it is.

## What changed in the audit

No limit, timing, workload or seed of an old trial changed, but for these.

| Was | Is | Why |
| --- | --- | --- |
| A member's weight in a receipt is what it handed in. | Its `claimed_weight` is. The new rule `true_weights` allows a lower `weight` only for a wild gradient, which must be cut, or a newcomer at the documented bound. | The guard |
| `a_follower_stops_a_faulty_member`: the follower's saves tie the steps. | `a_follower_disputes_a_faulty_member`: for 136 steps nothing false is settled or loaded by another, `status` names both, and a third replica puts the faulty one out. | **This is weaker, as the promise is**: a follower has no vote, so a lone member's wrong gradients count meanwhile. Only the trials that make a lone member faulty excuse them. |
| No trainer ever loads a wrong state. | The same, but in those trials and `refused` the faulty trainer may get back bytes that it saved itself. | Invariant 7 |
| A tie may be between a hand-in and a follower's save. | Only between hand-ins. | Stricter: followers have no vote. |
| The swarms of guests have default coordinators. | They have `--relay-mbit 0`. | Otherwise peers behind NAT own, and nobody is a guest. Storms cover the relay. |
| A trainer saves only when a result asks. | Also when `current` does. | The documented loop |

New are the rule `true_checkpoints`, which recomputes the digest of every settled checkpoint, and the swarms `script`, `objection`, `rewind`, `false-states`, `refused`, `ahead` and `guard`. Each new rule has its planted lie.

The storms' harness got the same rules, an archive that runs its trainer, a key that saves false states under the true sketch, rewinds, exports of older steps, wild gradients, and mishaps in the archive's script.

## Every run

The machine's load was between 10 and 170 on 32 cores. Nothing was run again on one build to get a pass. The first forms of `refused` and `ahead` missed their bugs, and were sharpened until they failed.

| Build | The audit's swarms | Trials | Commits | What failed |
| --- | --- | --- | --- | --- |
| c4bd0952 | 16, before the port | 39 | 1,262 | Bugs 1 and 2, and cut weights |
| 99284039 | 28 | 85 | 3,682 | Bug 2, a cut weight, a moved peer, and one trial whose faults all missed their rounds |
| bddf3da0 | 3 | 3 | 171 | Bugs 2 and 3 |
| 31b0eebb | 23 | 66 | 1,533 | Bug 4 |
| f3e9e302 | 1 | 1 | 238 | The judge missed a planted lie, as its excuse for a lone member began too soon |
| 97e7136f | 32 | 119 | 2,878 | Bug 5 |
| df14f43e | 36 | 88 | 3,193 | A moved peer |
| 1df0ae83 | 67 | 206 | 5,969 | A moved peer |

In the storms, `-alone` has no archive. *Faulty* has a trainer err in every update for 10 to 40 s, and *nights* stops whole continents at once. *Operator* counts the rollbacks that a stalled stage needed of its organiser.

| Build | Mode | Seed | Peers in stages | Minutes | Faults | Commits | Aborts | Operator | Alarms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c4bd0952 | `state` | 101 | 4 in 1 | 8.2 | 167 | 378 | 14 | 0 | 1 cut, 6 late |
| c4bd0952 | `pipeline-alone` | 102 | 6 in 2 | 7.7 | 105 | 334 | 10 | 0 | 2 cut |
| c4bd0952 | unattended `state-alone` | 103 | 5 in 1 | 10.4 | 20 | 765 | 0 | 0 | none |
| c4bd0952 | unattended `pipeline` | 104 | 7 in 2 | 10.6 | 31 | 796 | 4 | 0 | none |
| c4bd0952 | `state`, script | 111 | 4 in 1 | 8.2 | 142 | 217 | 13 | 1 | 3 late, 1 log |
| c4bd0952 | `pipeline`, script | 112 | 6 in 2 | 7.4 | 94 | 284 | 24 | 0 | 5 cut, 1 abort, 2 archive |
| c4bd0952 | `state`, a liar | 113 | 5 in 1 | 8.9 | 87 | 271 | 14 | 1 | 3 late, 1 dropped |
| c4bd0952 | `state-alone` | 121 | 3 in 1 | 7.2 | 169 | 254 | 8 | 0 | 2 gone, 6 late |
| c4bd0952 | `stages`, script | 122 | 5 in 2 | 7.6 | 116 | 919 | 89 | 1 | 12 cut, 4 late, 2 abort, 1 log |
| 12015139 | `pipeline`, script, a liar | 123 | 6 in 2 | 9.2 | 193 | 338 | 12 | 1 | 3 cut, 3 late, 2 export |
| 12015139 | `state-target` | 124 | 3 in 1 | 9.0 | 131 | 270 | 11 | 1 | 3 late, 1 archive |
| 99284039 | unattended `pipeline-alone`, nights | 131 | 6 in 2 | 10.9 | 38 | 404 | 42 | 0 | 8 cut, 1 abort |
| 99284039 | unattended `state`, script | 132 | 3 in 1 | 11.0 | 18 | 620 | 1 | 0 | 1 late |
| 99284039 | unattended `state-alone` | 133 | 3 in 1 | 11.0 | 12 | 993 | 0 | 0 | none |
| bddf3da0 | `pipeline`, script | 112 | 6 in 2 | 8.1 | 95 | 302 | 20 | 1 | 4 cut, 1 late, 1 export |
| bddf3da0 | `state` | 141 | 3 in 1 | 9.2 | 208 | 335 | 15 | 0 | 1 gone, 4 late, 1 counted |
| bddf3da0 | `pipeline-alone`, no relay | 142 | 4 in 2 | 8.7 | 124 | 322 | 42 | 0 | 4 gone, 2 abort, 4 counted |
| 3b3f71e1 | unattended `pipeline`, script, nights | 151 | 5 in 2 | 12.4 | 31 | 568 | 44 | 1 | none |
| 3b3f71e1 | unattended `state-alone`, a liar, nights | 152 | 4 in 1 | 11.8 | 32 | 524 | 1 | 1 | none |
| 3b3f71e1 | unattended `stages` | 153 | 5 in 2 | 12.3 | 31 | 1447 | 307 | 0 | 1 late, 2 idle |
| 3b3f71e1 | `pipeline`, large states | 161 | 5 in 2 | 10.0 | 129 | 458 | 44 | 0 | 3 abort, 3 counted |
| 3b3f71e1 | `state`, script | 162 | 3 in 1 | 8.8 | 185 | 306 | 11 | 0 | 3 late, 2 abort, 1 log |
| 31b0eebb | `pipeline-target`, script | 171 | 6 in 3 | 9.9 | 156 | 633 | 57 | 0 | 2 abort, 3 late, 1 rewind |
| 31b0eebb | `state`, faulty | 181 | 2 in 1 | 12.3 | 94 | 475 | 39 | 1 | 15 abort, 1 late, 1 stuck, 275 counted, 1 export |
| 31b0eebb | `state-alone`, faulty | 182 | 3 in 1 | 10.4 | 137 | 320 | 12 | 0 | 1 late, 1 abort, 15 counted |
| 31b0eebb | `pipeline`, script, faulty | 183 | 4 in 2 | 10.6 | 169 | 494 | 58 | 0 | 2 abort, 2 late, 2 counted |
| 31b0eebb | `state`, faulty | 184 | 3 in 1 | 11.1 | 130 | 523 | 9 | 1 | 8 late, 336 counted |
| 31b0eebb | `pipeline-alone`, faulty | 185 | 4 in 2 | 10.6 | 161 | 322 | 88 | 0 | 4 abort, 4 idle, 11 counted |
| df14f43e | `state`, faulty | 181 | 2 in 1 | 9.5 | 78 | 246 | 30 | 0 | 7 abort, 3 late |
| df14f43e | `pipeline`, script, a liar | 192 | 5 in 2 | 10.0 | 162 | 402 | 48 | 0 | 4 late |
| df14f43e | `pipeline-alone` | 193 | 6 in 3 | 9.6 | 151 | 642 | 87 | 0 | 1 abort, 1 log |
| df14f43e | `state-target`, a liar | 194 | 4 in 1 | 9.6 | 183 | 419 | 15 | 1 | 2 late |
| df14f43e | unattended `pipeline-alone` | 195 | 5 in 2 | 10.3 | 22 | 452 | 18 | 1 | none |
| df14f43e | unattended `state-alone` | 196 | 4 in 1 | 10.1 | 20 | 610 | 1 | 0 | none |
| df14f43e | unattended `state`, script, nights | 197 | 3 in 1 | 10.4 | 25 | 558 | 0 | 0 | none |
| 1df0ae83 | `state`, script, faulty | 201 | 3 in 1 | 8.5 | 126 | 185 | 15 | 0 | 1 gone, 1 late, 1 counted |
| 1df0ae83 | `pipeline`, a liar | 202 | 6 in 2 | 9.2 | 178 | 388 | 32 | 0 | 1 late |
| 1df0ae83 | `pipeline-alone` | 203 | 5 in 2 | 8.6 | 144 | 516 | 20 | 0 | 1 spared, 1 abort, 1 log |
| 1df0ae83 | unattended `state-alone` | 204 | 4 in 1 | 8.5 | 15 | 656 | 1 | 0 | none |
| 1df0ae83 | unattended `pipeline-target`, script | 205 | 5 in 2 | 8.5 | 17 | 544 | 18 | 0 | none |

- *Late*: a round took over its deadline and 2 s. None passed the hard end. *Idle*: a step took over four deadlines, in those that were read while its stage's peers were away.
- *Counted*: a gradient on wrong weights counted. Its replica handed in alone, or the run had no sketches (seed 184).
- *Abort*: a step aborted while at most one peer had a fault. Those that were read were ties, mishaps, or stages with one working peer. Not all were read.
- *Gone*: an old result was not given, in those that were read after its keepers' disks had been full. *Dropped*: a sound peer was left out while it caught up.
- *Export*: three were of `--step 0`, and one was of a lone faulty member's checkpoint, asked for by its step and given with its note. *Spared*: a first alarm of the guard. *Log*: an error line about a full disk or a cut.
- *Cut*, *archive*, *rewind* and *stuck* are the bugs above.

## Earlier checks

`git show 6bd6e28e:docs/audit.md` has the outcome of each of the first 100 promises before checkpoints, with every run since e481bf7, and names the commits that have the checks before it.
The audits before 394f3b0 are in [the seventh's entry](97-the-seventh-audit.md), and [the first's](09-the-audit.md).

## The promises

The first 100 were frozen at 394f3b0. Each stands even where a document has since weakened it. Five now read differently by design:
a peer behind NAT may own (34), 109 replaces 39, 103 and 104 replace 63, 110 replaces 69, and a weight may be less than was handed in (76).

1. A round commits or aborts, once and for ever.
2. Every member gets the same bytes.
3. They are the weighted average of one recorded membership.
4. Each contribution counts once.
5. Slices cover the vector, with no gap or overlap.
6. A peer of zero throughput counts, but aggregates nothing.
7. No round waits on a straggler past its deadline.
8. A late peer is dropped and told, and the round is retried.
9. The survivors of an owner's death get a right, whole result.
10. A collapsing link does not stretch the round past its deadline.
11. A plan's version names one plan for ever.
12. A peer acts only on the newest plan that it has acknowledged.
13. Results of two plans are never mixed.
14. A plan for 640 peers takes seconds, and is made again when 5% leave.
15. A kill, pause, cut or restart costs time, never a right answer.
16. A node on an old or empty disk catches up before it votes or answers.
17. What was confirmed as saved is never lost.
18. What cannot be replaced is never lost or deleted.
19. A result is the receipt's arithmetic, bit for bit.
20. A receipt's digest, hand-ins and totals are as documented.
21. A trainer sees a result only once its receipt is stored.
22. A round ends within 1.5 deadlines + 5 s, with a leader.
23. The first hand-in stands, and the reply names it.
24. An input that changes spoils no average.
25. A reply tells the truth.
26. A member is late only with its own upload.
27. Once the membership is closed, no single fault changes the result.
28. A hiccup of up to 2 s costs nobody the round, nor a slow link of under 4 s.
29. A cut costs the fewest peers, and a cut from the leader none.
30. A step commits only with enough of its stage.
31. An absurd contribution never counts, and its trainer is told.
32. A joiner gets in, or is told which deadline would do.
33. Within 60 s of the last fault, everybody counts again.
34. A stage with no owner borrows guests, and a peer behind NAT owns nothing.
35. A guest is no member and no disk, and a revoked one's sums never commit.
36. Clocks need not agree.
37. A result is on three members' disks, or on all, before a trainer sees it.
38. A peer that missed a commit gets it, for 64 steps or 2 GiB.
39. Results are kept until three disks have a state that contains them.
40. Peers behind NAT fetch through a relay, also after a move.
41. A result's file is there when a reply names it, is read-only, and stays.
42. A damaged file or a full disk gives no wrong answer.
43. What is confirmed survives a loss of power.
44. A peer keeps to its limits of disk and link.
45. A minority commits nothing, and three survive the loss of one.
46. No receipt or plan is lost or changed, within the store's bounds.
47. A coordinator on an old or empty disk catches up first.
48. A damaged ledger is never served, and is replaced.
49. No log holds a round up, and a stuck leader loses the lead.
50. A leader that is stopped politely hands over.
51. A coordinator can be replaced or retired.
52. The organiser's orders hold from the printed step.
53. A pause may last, peers may come and go in it, and `resume` ends it.
54. A backup has everything before it.
55. After a restore, nothing of a lost step is given out or deleted.
56. No sample is dealt twice.
57. Contributions are counted truly in the ledger.
58. `catch_up` gives only true states and results.
59. A `save` is answered only once it is on disk.
60. A gradient with a `state` counts in that stage or not at all.
61. No gradient on other weights counts, and no sound replica is refused.
62. A tie costs time, never the model.
63. A state that nothing vouches for is never loaded.
64. A trainer with another recipe is told, and costs the others nothing.
65. A stage begins from one set of first weights.
66. Receipts name their history and the rollbacks.
67. What the archive is said to have outlasts every volunteer.
68. A step is lost only with all its holders, and a rollback keeps what the archive has.
69. A stage waits before it gives steps up, and never does without an archive.
70. After a rollback no receipt changes, and returning holders reload.
71. No step waits for the archive, and it may stop or start late.
72. A run that ends leaves its last step in the archive.
73. An export is one step's true model, or an error.
74. The archive finds damage, sets it aside, replaces it and says so.
75. All stages apply a step or none does, with one norm.
76. No microbatch counts twice, or in an earlier stage once a later one has lost it.
77. Activations and gradients follow one path, in one step and plan.
78. Without faults no microbatch is lost, and a lost one is reported.
79. A plan begins at one step, and moves nobody between stages that are 20 steps apart.
80. An idled peer gets every result and works when needed, and at most half are idled.
81. A stage with no peer is given one, and the pipeline goes on.
82. Anybody can recompute a coded result, bit for bit.
83. The bits stay within their bounds, and a change of coding spoils nothing.
84. The coding is unbiased, and has the errors of its table.
85. A member whose uplink falls sends fewer bits, and is dropped only if 1 bit is too slow.
86. No input or fault crashes a program.
87. Connections are TLS with keys, and only a valid invite enrols.
88. A revoked peer is out within seconds, and for good.
89. A member cannot speak for another, replay or forge.
90. No weight or norm over the run's bounds counts.
91. Sockets are private, the page shows no secret, and the invite stays out of `ps`.
92. One key can take only what the threat model says.
93. The PyTorch wrappers keep all replicas one model.
94. The wrappers find weights that have changed or drifted.
95. Every optimizer, scheduler and framework trains, or is declined.
96. A peer ends with its trainer, and `volunteer` keeps to its table.
97. A run that cannot go on is called `stalled`, with the reason.
98. A peer stays within its memory.
99. Overlapping versions work together, and a peer that is too old says so.
100. The demo, the tests and the guides work as written, without root.

These came with checkpoints, the guard and the relay.

101. A state is the first weights with the committed results applied in order, and only bytes that a checkpoint names are loaded or exported, but for a trainer's own saves.
102. A checkpoint is written only when two computations agree. A pipeline's has all stages at one step, and a record stands unless it rests on one machine.
103. What one machine computed once is never settled. What it computed twice is settled only after 96 steps alone.
104. A second replica that disagrees keeps a state from being settled, and `status` names both.
105. Beside two honest members, one key that lies about states changes nothing that anybody loads, and stops no checkpoint.
106. A replica that a receipt refuses replays before it counts again.
107. An archive that runs the script makes checkpoints that rest on no volunteer, and has the last step though every volunteer is killed.
108. An archive that returns audits what volunteers have made meanwhile, and pauses the run if it computes otherwise.
109. The last two settled checkpoints, and every result since the older, are kept. So no run is dead for good while a checkpoint exists.
110. Only the organiser gives committed steps up. `rollback` needs no archive, and takes a whole pipeline to the furthest step that every stage can make.
111. `rewind` changes nothing without `--yes`. With it, running and absent volunteers follow unaided, and what is given up is set aside.
112. `export --step N` gives that step's true model, or an error.
113. No step waits for a checkpoint.
114. A gradient that is far too large counts for less in that very step, its peer is suspended if it goes on, and the receipt still fixes every bit.
115. The guard cuts and suspends no honest peer, but for a newcomer that is over 20 times as heavy as any member with a record.
116. A peer that nothing can dial takes part all the same, directly or through a coordinator's relay, also after its address has changed.
