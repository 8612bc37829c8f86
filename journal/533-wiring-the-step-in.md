# How the new step is wired in

[530](530-the-new-step.md) has the protocol. This says what was built around it, and where that left the first plan.
[630](630-who-works-and-how-much.md) has the leader's policy and the measurements, and [640](640-folding-contributions.md) the round's side.

## What replaced what

| Before | Now |
| --- | --- |
| `dealer`: dealing, debts, census, inheriting, patience, releases | `step.Queue`, and `crew` for who may work |
| `dealer`'s wiring | Neighbours follow from the deal. `ways` finds relays. |
| `barrier`, `warrant/batch.go`, the sums and the barring in `crew` | `Receipt.Check` and fences. `outcome` joins the stages' receipts. |
| `Course`, `Shift` and their `Next` twins | `WorkOrder` and `WorkReport`, which `step/message` converts |
| `station`'s routing, tickets, notes of load and hand-backs | `worker.Worker` |
| Slow uplinks that hand in [early](93-handing-in-early.md) | Nothing. All stages take microbatches in one order, so no worker can be done sooner. Leads had gained nothing in a good plan, and 6% in a bad one. |

**The conductor did not get smaller.** With `if`, loops, cases, `&&` and `||`, it had 2,316 branches before the switch and has about 2,470, of which the round's part in repairs is about 70.
With `dealer`, `crew` and `barrier` that was 2,770, and with `step`, `crew`, `ways` and `outcome` it is about 2,900. The review had asked for 1,800.
A stage's verdict still waits for the others and can be withdrawn, and a *passage* still holds the crews of a step that has yet to open. To be rid of those, the round must stop being the stage's own state machine.

## Messages

A set of cells is the lengths of its gaps and runs. The plan had a bitmap for scattered sets too, but one encoding is enough: a worker's 200 cells take 200 bytes at worst.
Decoding cuts every set to its step's width, and cannot fail. A worker's incarnation is its peer's life.

## The ledger

Entry *n* is one key. Its transaction wants *n* - 1 present and nothing from *n* on, beside the epoch. An entry that ends a step has the stages' receipts in the same transaction,
and deletes the entries that no open step needs. The last one always stays. So a new leader needs only the last receipt and the entries, and no pair of numbers is stored.

A ledger that has gone back gives numbers out again. I first meant to begin each history at its epoch times 2^32, but a restored epoch already has 51 bits.
A peer now makes a new `Worker` when a later epoch has a lower number, which is a takeover in which no sum has survived. Should an old sum pass unnoticed, it is of the same step, plan and base, and the receipt's check still wants each cell once.
`recover` writes receipts back and no entries, so a queue reads past the opening of a step that has its receipt.

## When a step opens

The plan had the commit's own entry open the next step. It opens instead **once every stage has a trainer that has asked for it**, which costs a second entry in each step.

- A pause, an edition or a plan can still hold for it. A stage without trainers is mended by a plan for that very step, and no data is skipped. Before, each deadline aborted one.
- A run's last step leaves no open one behind.
- The sketches that trainers show are stored beside the opening, and not after it, as crews exist before their step does.

A step that never opened can still be aborted, for a rollback or because all of a stage's trainers are past its base.
Its base is by the old rule: two steps back with overlap, and one after an abort or at an edition's start. The queue's own choice, the last decided step, would have made a run's staleness depend on timing.

With overlap, trainers ask for one step beyond their last. That step is repaired like any other, but cannot abort until some trainer shows that it goes on.

## What the leader tells the step

| | From |
| --- | --- |
| The roster | `crew.Muster`, at each tick. A new leader lists whoever has a seat and has yet to be heard. |
| A round's news | The stage's own round, for the oldest step only. A later step's contributions wait in their trainers. |
| A stage's abort | `Queue.Cancel`. The other stages end at once, where the barrier waited for their rounds. |
| A worker that swallows or drips | `Step.Suspect`, by its neighbours' counts |

A false weight still aborts the step, and `WhoMisweighed` names the key. `Step.Shorten` has no caller: a slow step is waited for, or aborted whole.
`init --forgo` turns the rival on. It has only been raced in the simulator.
