# A copy goes only once its replacement is proved

**The problem.** Models that tested from outside lost committed steps in eight ordinary ways. A returning volunteer, a full archive and five kinds of leaver had one cause:
a record in the ledger, or the lack of anybody who objected, was taken for leave to go on.

## The judge came first

The simulator's judge went by the ledger's floor, as the product did, so it could not see this. It now works out, after each deletion and each goodbye, how far the synced files on running disks lead with and without what goes.
For an archive only its own disk counts. A disk that a fault has taken counts for 10 s more, measured to the deleting peer's last advice.
The story `custody` adds a volunteer that outlives all others, an archive that stays full, and volunteers that leave together.

With a first version of that story, the old product failed 6 of 300 seeds, all for the full archive. It lost its disks a second before they mattered, which those 10 s excused. It now loses them 12 s before.

| Planted break | First seed that catches it |
| --- | --- |
| The ledger's record passes for a copy | 13 |
| A leaver waits for no heir | 55 |
| A silent archive is no heir | 155 |

A fourth break, an archive that takes the volunteers' safe step, was not caught in 268 seeds, and is not kept: its shelf still asks its own proof.

Three excuses went too. A file whose sync failed is no copy, a peer that is no custodian gets no 3 s of grace, and a disk is full by the simulated fault and not by its peer's word.
A forger still counts as a holder of first weights, whatever it has claimed.

## The rule

`checkpoint.Proof` is how far a stage can come without a copy, and its zero value replaces nothing. `checkpoint.Agreed` makes one from other disks: two that stay, or every heir.

| Option | What came of it |
| --- | --- |
| Lower the floor while no holder is known | Not built. The floor also says what custodians fetch, and a state above it could still go as an unnamed save. |
| Ask three disks | Not built. A stage of one or two would never delete. What is still needed is on three custodians anyway. |
| Any proof in the conductor's view | Built, and **wrong**: the outside test still lost its weights. The others had been killed a second before the volunteer came back, and their last reports still stood. |
| Only reports made since the peer came | Taken. A view has no report older than 10 s, so a peer waits that long, unless its own disk is the proof. |
| List the last checkpoint that is left, by the files that peers offer | Built, and too narrow: seed 101 stalled for good. A restarted peer reports its own bytes as a save. A forger's claim hid that checkpoint too (550000364). |

Two peers cannot count on each other: a volunteer's way counts only from the floor on, where nobody deletes, and a leaver's counts for nobody.

## Sweeps

The aim was 50,000 fresh seeds, and **it was missed**: 2,000 were told, each in up to three of `custody`, `states`, `ties` and `disks`, on two builds. No deletion cost a step. 16 failed:

| Count | Seeds | What | Now |
| --- | --- | --- | --- |
| 2 | 550000288, 560002226 | A leaver was let go before its heir's trainer had spoken, or just after its own restart | Fixed |
| 1 | 560001137 | A leaver was revoked | The judge was wrong |
| 3 | 550000364 (twice), 550000176 | A forger's claim hid the last checkpoint | Fixed |
| 1 | 550000089 | A checkpoint was one disk short | Fixed |
| 2 | 560003113, 560003233, with editions | The last step has no checkpoint | [Open](bugs/seeds-with-states-fail.md), not traced |
| 7 | 550000274, 560002085, 560003055, 560003086, 560003148, 560003294, 560004229 | A commit without the archive, a late step, two weak checkpoints, three runs without progress | Not traced |

## Every place that lets a file go

| Where | What | It asks |
| --- | --- | --- |
| `Shelf.sweep` | States and fetched results | The proof. A state after the last settled checkpoint also gives way to a later one on the same disk. A save of a state that was found wrong is no copy. |
| `cache.prune`, `Member.MakeRoom` | A member's own results | `SafeStep`, which is 0 without the proof, and before any advice. Beside a large state, a peer that is no custodian drops those that it never synced. |
| `Archive.review` | Older checkpoints and results | It marks them, and the sweep asks the archive's own proof. |
| `Registrar.Needs` | A goodbye | The proof, for the last step, the newest checkpoint and the results held back. |
| `line.thin`, `Archive.forget` | Records | That nobody has their files. The ledger's bound comes first. |
| `Archive.decide` | A deposit | The step's receipt names other bytes, or the archive's own checkpoint is past it. |
| `Member.Decide`, `cache.retire`, a fetch that came out wrong | Other attempts' results | They are not the committed bytes. |
| `Shelf.Add`, `Resume`, `shelveResult`, `rewrite`; `AddSaved`, `forgetSecond`, `endHandover` | Twins and second computations | The first stays, or the new file is whole. |
| `Shelf.Sealed`, `Archive.Deposited`, `restoreFile`, the stores' failed writes | Files that were never synced | Nothing has counted them. |
| `Shelf.sweep`, `replaceFirst`, `traceFile`, `setLostResultAside`, `setLostAside` | Steps given up or lost | They are set aside, on the ledger's word. |
| `restore`, `setDamagedAside`, `setMisshapenAside`, `Shelf.Tick` | Damaged or unread files | They are set aside or read again. Only an empty one is removed. |

## What it does not do

- What an heir fetches [is read back](bugs/an-heirs-copy-is-not-read-back.md), but not the results of its own steps.
- A leaver exits after a minute in which nobody has asked, with an error, and after 10 s without a coordinator, with a warning. Its folder stays.
- A run without states has no checkpoint to prove anything, so its results go by age as before (K83, K103).
- A volunteer sets aside states that are older than the ledger's receipts, though they may be the last.
- A result's file does not name its stage. A new leader does not know of a moved peer's old stage unless it has a state of it.
