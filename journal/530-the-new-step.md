# The new step: one table, made of the ledger

`internal/step` is the leader's side and `internal/step/worker` a stage worker's.
[531](531-searching-the-step.md) has the search, [532](532-what-a-death-costs.md) the timings, and [533](533-wiring-the-step-in.md) how the product runs them.

## The problem

On `009f696a` a worker that dies before its upload aborts the step, and voids the next one's work. At about one death a step, goodput is 30%. A goodbye costs as much.
Among 640 workers that is ordinary churn. No added rule helps: a peer hands in once, nothing is dealt again once a stage has closed, and the step's state lies in twelve objects.

## The choice: who routes a microbatch

**The design's way, not built.** Peers choose each microbatch's next hop, as today. The right to count a cell then travels with the parcel, and nobody knows where it is.
So a repair needs a snapshot: fence the dead, have its neighbours list what they exchanged, and work out from those lists which cells nobody has or will get.
On paper that grew a case for each pair of faults. Two neighbours die together, and nobody can list what passed between them. A lister dies while listing. A new leader needs all lists again.
Today's census is that snapshot for one death, and a second death during it caused both traced aborts of the real job.

**The way taken: the leader deals every cell of every stage, in the entry that opens the step.** Each worker gets one run of microbatches, as long as its rate calls for.
The table is then a function of the ledger alone. There is nothing to list, so a fence and its repair are one write, and a new leader asks nobody.

It has a price: no hop adapts by itself to a worker that is slower than was thought. Three rules take that place, and 532 measures them.
A deal gives less to whoever lags in the open steps. A worker whose rate falls in mid-step is told to shed cells.
And a seat that keeps the oldest step waiting, with work queued while another of its stage is done, is timed: what it shows limits its rate, by 15% less with each step.
Rates that are wrong by up to 30% for good cost 6% of the tokens. Uplinks that collapse unknown to the conductor cost up to 43%. Whether routing by hops would have lost less was not measured.

The design's other departures:

| The design | Here | Why |
| --- | --- | --- |
| Local repair, going back to a kept parcel, and whole trips are three ways | One rule of demand gives all three | The leader need not know who keeps what, or who draws masks |
| Those with stuck cells contribute the rest on time | They wait. All others contribute on time | Built, and it lost a tenth of the goodput (532) |
| Accepting a fenced parcel spoils two sums | It spoils none, and is still refused | A parcel carries no right to count |
| A fence voids the seat's sum | And spares contributions that the round already has | The first promise keeps such a member, and it halves the time in which a death costs anything |

## Words

- A **worker** is one incarnation of a peer. A **seat** is its place in one step, with one open sum.
- A **position** is a stage, or a ring's loss. A **cell** is a position and a microbatch.
- One seat **holds** a cell: it exchanges that cell's parcels. One seat **owes** it: only that one may count it. They differ when the one that has counted it is gone or leaving.
- A **contribution** is named by its worker, seat and serial, and has a set of cells and a weight.
- A **key** is a step, its plan, its base, and the number of the entry that opened it.

## The ledger

A run has one log of **entries**. The ledger stores an entry only as the successor of the one before. A leader has one proposal at a time, made from the stored table, and writes it until some entry of that number is stored.
So a write may fail, be repeated, or land after its leader has died. It then changes exactly the table for which it was made, or nothing. The step's safety does not even need leaders to take turns.

An entry has a record for each step that it touches. The first has the step's shape, as a plan may change the batch. A record does these, in this order:

1. **Seats** workers.
2. **Fences** seats. A fenced seat holds nothing, and owes only the cells of the contributions that the fence spares.
3. **Releases** seats from cells that they have yielded and not counted.
4. **Skips** microbatches in all stages.
5. **Grants** cells to new holders.
6. Then each cell that nobody owes is owed by its holder.

Or it is the step's receipt, or its abort. A calm step takes one entry, which commits one step and opens another.

## Orders and reports

An **order** has a worker's whole part in all open steps: what it holds and owes, and its neighbours for each cell. It is made from the stored table only, and carries the last entry's number.
A worker obeys the highest number that it has seen, from any leader. A step that its order lacks is over.

A **report** has, for each seat, what it has counted, contributed and yielded, and whether it is closed or has failed. All that only grows, so the leader takes the union, and order does not matter.
The exception is a yield, which holds only until the seat's next grant. It names the grant under which it was made, and a leader believes it under no other.

**Advice** rides in orders and is in no entry: shed these cells, skip these if unbegun, all is counted. A worker that acts on stale advice only yields or contributes, which it may always do.

## The one rule

At each tick the leader fences every seat that has one of these faults, and grants its cells, with all that others have yielded, to the quickest workers of the stage:

| Fault | Known from |
| --- | --- |
| Absence: death, restart, silence | The conductor's roster lacks the worker |
| Failure: a trainer that froze or ended | Its peer reports it, or it has kept the step waiting with no progress for 8 s, and for as long as three of its microbatches should take |
| Undelivered | The round has dropped a contribution |
| Refusal: NaN, the guard, a microbatch left out too late, or a parcel that two have rejected | The reports, or the round |
| Contradiction | Its account has cells that it does not owe, or one twice |

It takes as few repairers as can do the cells within a second. One that has contributed already makes another contribution.
If a spared contribution is lost after all, the seat is fenced again, and the cells' present holders owe them.
A worker that was fenced for one of the first three gets a new seat, with an empty sum, if its stage has nobody else.

A worker that gets a **bad parcel** has added nothing yet, so it only yields the cell and names the sender. If a later holder rejects that seat's parcel too, the sender is fenced.
That second witness must have counted other cells, or be the stage's last resort. So must the second to leave a microbatch out. Else two broken machines would pass for one bad sample.
A worker that **cannot reach** a neighbour yields the cells that wait for it. A stage whose trainers all **pause** is waited for.

A **goodbye** needs no fence. The worker yields what it has not counted, contributes the rest, and serves its kept parcels until its order is empty.
If a neighbour asks it for a parcel that it no longer has, it yields that cell too. It still owes it, and the new holder's passes do not count.

## The workers: all on demand

A cell needs a backward pass if its seat owes it and has not counted it, or if the holder before has asked for its gradient. It needs a forward pass for that, or if the holder after has asked for its output.
A request is answered from a kept parcel, or else by those passes, which ask the neighbours in turn. A calm step has one request for each pair of neighbours, since an activation also asks for its gradient.

- Both neighbours have kept their parcels: only the repairer computes.
- A keeper is lost too, or had no room: its cell's holder asks the next, and so on to the nearest kept parcel or the data.
- Nobody keeps anything: the requests spread into a whole trip. A pass counts only where the cell is owed and uncounted.

**Dropout.** Each activation has a **trace**. A pass that says it has drawn nothing hands its input's trace on, and any other gets a new one. A gradient carries the trace of the activation that it was made for, and is used for no other.
So a repairer with other masks cannot use the kept gradient, and its request makes the later stages run again. A worker that is asked for the gradient of another input drops its pass, and begins with that input.

Parcels are sent only when asked for, so none comes before the order that explains it. A request may, and is held until then. After a loss, the asker asks again.
A window bounds the passes that nobody upstream has asked for: the first stage's, and repairs of finished cells. Passes on request never wait for it, so it cannot deadlock.
All stages take microbatches in one order, that of the golden ratio's multiples. Every run is then fed evenly, and no stage needs to be told the order.

A trainer that can contribute only **once**, as today's scripts, waits until all cells of all stages are counted. After that it yields whatever it is asked to compute.

## The commit

The oldest step commits when every cell that is owed is in a contribution, every stage's round has a result over exactly those contributions, and `Receipt.Check` passes.
That check knows nothing of the table. It wants each cell once, the same microbatches missing everywhere, at most half of them, and equal weights.

A microbatch is missing if two tries have left it out, as today's `"lost": true` does, or if the conductor has shortened the step and the first stage has not begun it.
Either way its cell is yielded. The leader then advises all its other holders to shed it, and skips it once every cell's debtor has yielded. If some stage has counted it, or half are missing, it is dealt again, and a trainer that left it out has a refusal.

A first version skipped on the first stage's word alone, if the cell had never had another holder. That is safe too, but does nothing for a bad sample in a later stage, or in a cell that has been repaired.

| Abort | When |
| --- | --- |
| No worker | A stage has nobody who could take a cell, now or after a pause, and some stage is known to lack that microbatch |
| Refused twice | Two workers have refused one cell. The second is not fenced, and nobody should be blamed |
| Round failed | A round has reached its hard end |
| Mismatch | The receipt's check fails. With honest counting, only the weights can do that |
| Overdue | The oldest step has computed for `Patience` without passing its own best progress, so repairs never restart the clock |
| Tainted, cancelled | The conductor says so |
| Voided | An earlier step has aborted. It opens again under a new key |

Only the oldest step is aborted. A later one that is beyond repair waits its turn, by when a worker may have come. If the conductor dooms a later one, that is stored at once, as the next leader may lack the evidence. The leader's timers can only lower a rate, fence or abort, and the worker's core has none.

**The rival**, `Config.Forgo`, is off. With it, a fence names the cells that the dead had counted as forgone, up to a share of the stage, and nobody owes them. Its unfinished cells are still repaired.

## Why it is safe

It assumes that the ledger is one log, that workers follow the protocol until they stop, and that a peer knows who sent a message.

1. **At most one unfenced sum has a cell.** A seat counts a cell only if an order says that it owes it, and then once. Orders come from stored tables, in each of which a cell has one debtor.
   A debt leaves a seat in three ways. A fence voids its sums, but for spared contributions, whose cells it goes on owing. A release follows its word that it has not counted the cell, and will not before its next grant.
   That word was made under the seat's latest grant, since the entry is the successor of the table in which the leader checked that. The order that brings the next grant also brings the release. A skip takes the debt from everybody, and gives it to nobody.
2. **A receipt has no fenced sum.** Its members are the contributions of unfenced seats and the spared ones, in the table to which the receipt is the next entry. No fence can come between.
3. **Each cell is in it once.** At most once by 1 and 2. At least once, as every cell is owed, skipped or forgone, and every debt is covered. `Check` tests both again.
4. **A skipped microbatch is in no sum.** Each of its cells was yielded uncounted by its debtor, as in 1.
5. **A counted backward pass belongs to its forward pass.** It takes only a gradient with its own output's trace, and the neighbour made that from an input with that trace. Equal traces mean the same drawn pass, followed by deterministic ones only.
   Both of its passes were told that they count, as a pass is dropped if the seat comes to owe its cell.
   With deterministic stages a microbatch therefore has one lineage, that of one process. With dropout, two stages may count two trips of it, each whole in itself, as today's repeats do.
6. **No plans or bases mix.** Every message, task, graph and sum names its key, and an entry's number is never used twice.

With overlap, replicas compute at their own guesses, so "deterministic" is true only up to those. What that costs in learning is not measured.

## What it does not handle

- **A worker that swallows microbatches, and says that nothing is queued.** Every holder of those microbatches then looks alike, and the step is overdue. The conductor must find it, as today's `debts` do from its senders' word.
- **A wrong weight** aborts the step and names nobody. Today's `WhoMisweighed` must stay for that.
- **A stage that is left with only a very slow worker** trickles on, as `Patience` counts only time without progress. The conductor can shorten or cancel the step.
- **Memory for graphs** is bounded only by all the windows upstream. A worker with a large share of a small stage held up to 287, so a trainer must be able to recompute, as `Stage` does.
- **A neighbour that asks again and again** can make a worker compute without end. It can harm only cells that the two share.
- **Repair on suspicion**, without a fence. It would be a second debtor for a cell, which the table does not allow.
