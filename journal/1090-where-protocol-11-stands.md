# Where protocol 11 stands

The figures are of builds between `8536613f` and `6fb9623f`. Most were taken by the author of the fix, and not again on the last build.

## The proofs

Each is a script that showed a bug on real processes. "Adapted" means that a fix had outdated its set-up.

| Set | Passes | Adapted |
| --- | --- | --- |
| The races of the unreleased work | 4 of 4 | |
| The ledger and `recover` | 15 of 15, and their controls | Invites are made with `--shared` |
| Files and the mixture | 38 of 38 | One, which nobody else has read |
| Weights | **11 of 13.** [Wrong gradients](bugs/a-wrong-gradient-on-right-weights-counts.md) were not attempted | Seven, for the second computer |
| Moves | 5 of 5 | Three, which a second reader found narrower |

The sets on pace and on machines, and the older sets, were not run.

## Other checks

| Check | Result |
| --- | --- |
| Drawn ways back, against an oracle | 21,000 pass. They have no dates, and no witness that comes after a finished recovery |
| The same on real processes | 182 of 189 pass. Three met a bug that is now fixed, and four a fault of the harness |
| `recover` with 256 MB of receipts | 364 MB of its own memory, and 1,006 MB with mapped pages |
| Storms on `8536613f`, with a checker from outside | 9 swarms, 850 faults, 3,097 averages, none wrong |
| Coded runs against one process | 70 draws pass. Outside pipelines they have no NaN |
| Three tests that had raced, on starved cores | 100 of 100 each, on `c2e9806d`. A fourth passed 108 of 108 |
| A revocation at the barrier, on starved cores | Failed 12 of 30, for [a race in the product](bugs/an-abort-does-not-name-the-revoked-worker.md). Then 40 of 40 |

**Not done:** three more of the old races' cases 100 times; `starve all`; the README's real model at full size; the six stored formats one by one; anything on a GPU.
`test_readme.py`, the changed `test_every_mode` and several other real-time tests had fewer than 30 starved runs before they were merged.
[The count of the data](1041-the-ledger-counts-the-data.md) is not in the simulator's judge.

## What models found from outside

| They tested | Finds |
| --- | --- |
| The core, the clients, the operator's tools | 6, 7, 8 |
| The fixes to exports, to numbers and files, to weights, to the probe | 4, 5, 3, 4 |
| The fixes to the ledger, and then the fixes to those | 8, 7 |

Most are fixed, and [the list](bugs/README.md#open) has the rest. Every tester found something, so more is likely.
No new tester has tried the last fixes: the probe's margins, the last three to the wait for a second computer, the dates of settings, the note of an older force, the revoked worker, computers' marks, and the short rewind.

## What the fixes cost

- [Two computers](1010-two-computers-bear-the-weights-out.md#what-it-costs) cost a calm step nothing in the simulator. After a death in a stage of two, five steps take 21.6 s for 15.2 s, and a stage with no spare volunteer waits.
- A step that has begun when a machine moves is aborted, and not dealt again.
- A command waits some tenths of a second for a witness.

## The suite on a crowded machine

Two runs failed while 150 to 400 tasks were ready to run on 32 cores. Six causes were traced and mended, one of them in the product.
The ledger's tests failed in a third run too, [for want of cores](bugs/the-ledgers-tests-starve-beside-the-swarms.md).
These failures were put down to the load, and **not traced**: `TestAGradientOverTheBound`, the short soak, a tie in the test of drift, and tests of noise, of an uplink and of a way back.

## Noticed, and left

- The simulator's peers send no marks of their computers.
- Seeds 217 of `states`, 44 of `ties` and 103 of `training` fail as before.
- One false warning of a damaged disk was not traced.
- The survey of hooks is slow on large libraries that it does not know.
- `--trust-step` may hide a later wrong step.
- A tiny first gradient can make honest peers suspects.
- Not every open bug has a marked test.
- The manual has about 25,500 words, where its aim is 25,000.
