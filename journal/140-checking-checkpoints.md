# Checking checkpoints from outside

[Checkpoints](130-checkpoints-that-the-ledger-names.md) replaced all that decided on states, and the guard and the relay came in the same build. So the last check of the promises said nothing of it.
Somebody who wrote none of that listed the promises anew, ported both outside harnesses, and ran them. [The manual](../docs/audit.md) has the last outcome, and this page the rest.

## What it found

No storm had a wrong average, and none a wrong state in anybody but the replica that had erred. All four wrong models came from scripts in stages of one to three,
and the first two from trials that the build before checkpoints had passed.

| | What happened | Why | Trial |
| --- | --- | --- | --- |
| 1 | One replica erred once, and that step's result was lost. It trained on alone for 164 steps, and two sound peers then loaded its state. | Its second computation began at a checkpoint that it had computed once, and so agreed with the first. | `unvouched` |
| 2 | A sound follower loaded a faulty member's state of step 128. | The follower's saves were left out for differing from the receipts' sketch, which was that member's own. | `sound-follower` |
| 3 | A replica that a receipt had refused restarted, and committed 59 steps on the refused weights. | Any load excused the receipts before it, also a load of the very state that they spoke of. A storm showed the load, and a script the rest. | `refused` |
| 4 | An archive returned, found that a lone member's checkpoint was wrong, and adopted it. `status` said `healthy`, and later checkpoints had the basis `archive`. | To rule out a mishap of its own it replayed, but from that member's checkpoint before. | `objection` |

The fourth was nearly missed. A key that lied anew in every file was objected to, as no two of its checkpoints fitted together. Only the list of what the archive had loaded showed that a single, consistent lie would pass.

Smaller ones, each since fixed:

- After a rewind, each start of the archive took 30 to 50 s, as it asked the ledger about every file that it had set aside, one after another. One run ended meanwhile, and its export lacked 42 steps. With the fix and the same seed, it mostly took 2 s.
- The guard cut honest newcomers in a calm pipeline, from 22 microbatches to the weight of 8.
- An archive set its own first weights aside, 10 ms after it had saved them, and a volunteer's took their place.
- `export --step 0` exported the newest checkpoint.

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

New are the rule `true_checkpoints`, which recomputes the digest of every settled checkpoint, and the swarms `script`, `objection`, `rewind`, `false-states`, `refused` and `guard`. Each new rule has its planted lie.

The storms' harness got the same rules, an archive that runs its trainer, a key that saves false states under the true sketch, rewinds, exports of older steps, wild gradients, and mishaps in the archive's script.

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
