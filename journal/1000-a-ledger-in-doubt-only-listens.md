# A ledger in doubt only listens

**Problem.** Models testing `recover` from outside found fifteen ways to break it, and six lost committed steps or confirmed commands.
`restore`, `--force` and `recover` each had their own list of what returns. The inventory named ten of some 35 kinds of record, and the rest kept the old disk's value by omission. No test drew any of it.

## The rule

1. **Doubt is stored.** `restore --recover` stores it, and so does any testimony that the ledger lacks. Only `recover` or a fresh `--force` ends it. Disks that nothing proves are in doubt until the roll call is over.
2. **A ledger in doubt only listens.** No term can be claimed, and nothing is pruned. It enrols nobody, takes no change but a revocation, and names no code.
3. **One table**, in `internal/ledger/records/kinds.go`, gives each kind of record a fate. The inventory, the stamp and all three ways back read it, and a record without a row cannot be written.

| Fate | Kinds |
| --- | --- |
| Witnessed | Recipe, controls, editions, first weights, checkpoints, keys for code, bans and plans. Archives keep code, precedents and the older plans too. |
| Proved, by a receipt's seal | Receipts and deals |
| Leaping | Epochs, plans' numbers, entries, and the time from which counted invites are good |
| Ending | Open rounds |
| Derived | Bounds, sizes, accounts, history, roster |
| The coordinators' own | Settings, council, credence, stamp |

4. **The stamp only rises**, and witnesses testify to it. So a disk that lacks only a `rekey`, or the deletion of a checkpoint, is known to be old.
5. **A pardon notes how far the ledger went.** A receipt is given up if a later pardon's ledger ended before its step, or with an earlier epoch. That needs no hashes, so it holds across steps that no witness has.
6. **A try changes nothing that the next cannot.** Plans are pooled anew, and the fresh one is made only at the end. Steps that a try took from a witness who knew of no pardon go again when another tells of it. What has been heard is stored, so no later try succeeds without it.
7. **A command succeeds once a connected witness has stored it.** Each setting has the date of its last change, so it comes back even if the run has gone on without that witness.

Package `wayback` has the decisions, and does no I/O.

## Options

| Choice | Not taken, and why |
| --- | --- |
| The table | A chain of signed writes, of which `recover` copies a suffix. Every witness would need all writes since any backup, and a pardon or an outdated witness would still need these rules. It was not built. |
| Bans leave the stamp alone | A counter of all writes. A `revoke` on the old disk would then tie with one lost `set`. |
| Counted invites end | Witnessing their uses. A copy trails an enrolment, so the last use could always come back. |
| Volunteers keep the plans from 64 steps before the hindmost stage's | All that the ledger keeps: up to 4,096 of 5 KB, listed to 640 peers at each change. For older steps, receipts say who was in which stage. |
| A fresh plan's number is the clock's | A leap of 2^20, as before. A second way back from the same backup would use the first one's numbers again. |
| The backup's stamp is that of its records | The database's revision. The oracle showed that the backup then passes for a witness with news. |
| Settings have dates | Comparing the controls whole, with their version where the branches parted. That was built first, and [lost a late witness's commands](bugs/a-late-witnesss-commands-are-lost.md) in three ways. |
| A checkpoint beyond the last receipt counts as lacking | Dropping it. The oracle showed that a late witness then brings the steps without it. |
| A coordinator's memo alone does not demand `--force` for one last step | That was the rule before. A proof failed once by it, under load, with one step lacking that no witness had. The likely cause is a kill between sealing a receipt and sending it. If anybody is absent, it takes `--without-absent`. |

## The oracle

`records/oracle_test.go` runs the real `Book` on a store in memory. A sequence has up to 120 commands and steps, and three losses. Each goes back to any earlier image, by one of the three ways.
Witnesses lag, leave and return in any order, tries are killed at any write, and some finish before the last witness comes. The twin is the ledger that was lost.

    go test ./internal/ledger/records -run EveryWayBack -sequences 20000

20,000 pass, in some seven minutes of one core. The suite draws 150, and plants a break of each row. For the mark of a settled checkpoint that is the row's removal, as no other fate changes anything.

While the code was new it found six more faults: the two above, given-up deals that outlived a first try, a wait for controls that a pardon had given up, holes among the plans that a lagging stage had yet to reach, and a peer with two seats in one step.

## What remains

- If every disk that confirmed a step goes back and no witness returns, the step is decided again. If the new branch and the witnesses' then have no neighbouring steps, only their epochs can show the fork, and often do not.
- An image from before a `--force` [cannot tell](bugs/a-force-variable-acts-again-on-an-earlier-image.md) that a variable which is still there has been used.
- Without an archive, [a large pipeline's step may reach only some stages](bugs/a-pipelines-half-heard-step-needs-force.md).
- A witness that comes after the run has gone on: see [entry 1171](1171-late-witnesses.md).
- A pardon of 0.3.0 noted no steps. If none followed it, those between its last checkpoint and the pardon [may not come back](bugs/steps-before-an-older-force-do-not-come-back.md).
- A reboot still waits for witnesses, as [541](541-the-archive-is-a-witness.md#what-is-impossible) argues it must.
