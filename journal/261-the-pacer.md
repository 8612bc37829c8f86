# The pacer

**Problem.** Flows, rates, probes, head starts and stand-ins were methods of the conductor's stage, and could read any of a peer's 119 fields. Nothing said which of them a pace depends on, and no rule could be tested without a whole conductor.

They are now `allreduce/pacer`. It keeps the flows, the stand-ins and its timings. For each pace it is given a `Round` of plain facts, and returns the paces. It calls nothing back.

| | Lines | Branches | Methods of the stage |
| --- | --- | --- | --- |
| The conductor before | 9,372 | 2,774 | 347 |
| The conductor after | 8,357 | 2,488 | 301 |
| The pacer | 1,333 | 273 | |

So the sum has 13 branches fewer, and 318 lines more: the price of naming every input. `scripts/checks/same-traces` found all 28 stories unchanged.

| Choice | Why |
| --- | --- |
| Facts, and no interface to the stage | An interface would have needed some thirty methods, and kept every arrow that ran back. |
| The conductor weighs each flow's chunks. | Codings are another subject. The pacer needs four sizes a flow. |
| The conductor holds each peer's probes. | We first kept them with the step. But a probe's rest outlasts it, and a guest's is shared by its stages. |
| Rehearsals, reslicing and the blame for downloads stay. | They decide about seats, and the pacer must not. |
