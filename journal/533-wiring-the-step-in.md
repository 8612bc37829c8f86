# Wiring the new step in

A plan, made by reading the code. None of it is built. [530](530-the-new-step.md) has the protocol, and `internal/lab/stepsim/leader.go` and `node.go` are shells in small.

## What replaces what

| Today | Becomes |
| --- | --- |
| `dealer`: dealing, debts, census, inheriting, patience, releases, spares | `step.Queue` |
| `barrier`; `warrant/batch.go`; the sums and the barring in `crew` | `Step.decide`, `Receipt.Check`, fences |
| The conductor's `passage`, `withdraw`, `reconsider`, `early.go`, `split.go`, the `Next` and `Provisional` fields | `Queue.Open`, and a `World` |
| `station`: routing, tickets, fates, notes of load, hand-backs, the census, the desk's order of tasks | `worker.Worker` |

These stay:

- From `station`, the transport: chunks, the uplink, relays, seals, access rates, and the timing of the trainer.
- From `dealer`, the order of a stage's line (`lineUp`), a relay for each pair that cannot dial, and `debts.go`. The first is the roster's order, the second annotates an order's links, and the third takes a swallower off the roster.
- From `crew`, the sketches. A worker whose sketch is not cleared is given `Next(state)` with too low a state. A stray that has passed parcels on is `Doom(Tainted)`.
- From `barrier`, the receipts' history, joined norms and rollbacks. They become a function from an outcome to the stages' receipts.

**The count of branches will not reach 1,800 by this alone.** With `if`, loops, cases, `&&` and `||`, `009f696a` has 2,221 in the conductor and 366 in the dealer.
`internal/step` has about 240, and about 50 of the dealer's stay. The conductor's files on the step have about 200, which go. That ends near 2,300, and the rest of the conductor is about rounds.
A stage's `station` has 465, of which the worker's 155 replace about half.

## Messages

Each Go type becomes a message of the same name, with sets as lengths of gaps and runs. `Counted` is scattered within one run, so it wants an offset and a bitmap.
The decoder must cut every set to its stage's width.

| New | In place of | Way |
| --- | --- | --- |
| `Order.version`, `repeated Assignment` | `Course`, `NextCourse` | Each `Link` also gets today's `Course.Neighbour`: hop, address, window, seal key |
| `Report.version`, `repeated Account` | `Shift`, `NextShift`, `Census`, `Sum` | Rates, sketches and sightings stay beside them |
| `Request` | `Note` | A small frame. It goes ahead of parcels |
| `Parcel` | The activation and gradient frames | Their headers take `Key.Entry`, both seats, the cell and the trace, in place of tickets |
| `Entry` | `Passage` in the round's record | Below |

The shell drops parcels from its uplink that are no longer `IsWanted`, lets a parcel take the place of one that it `Repeats`, and adds those that wait for its own link, either way, to `Account.Queued`.
It calls `Retry` on every new connection and for an awaited peer that has been silent for some seconds, and `Shun` for one to which it has no way.

## The ledger

Entry *n* is one key. Its transaction wants that key absent and *n* - 1 present, beside today's condition on the epoch. `store.Insist` is the loop that a proposal needs.
An entry that ends a step writes the stages' receipts in the same transaction, so peers, archives and exports read what they read today.
It also stores the pair from `Queue.Oldest`, and deletes the entries before that. A stale pair is good, as the simulator shows. A restore begins with no open step, and cannot know the numbers that workers have seen. So a peer makes a new `Worker`, with a new incarnation, whenever the run's history changes.

Nothing of an open step outlives an upgrade, so stored runs need no migration: `New(config, lastStep, 1)`.

## Several contributions in a round

A round's seat is a peer today. It must become a contribution, and a peer's other roles must stay with the peer.

- **`commit.Round`**: split `peer` into a contributor (state, terms of upload, coding) and a machine (presence, owning, holding). Add `Append(id)` for a contribution that `Step.Members` newly lists, and `Remove(id)` for one that it no longer does.
  Both are today's `Admit` and `drop`, and begin a new attempt. A removal reopens a closed membership, as a finding does. Nobody is `Expected` any more: the step knows who owes what, so `NoHandIn` and hand-ins of weight 0 go.
- **Its clock** starts when `Members` first says that they are all. A later contribution must not start it again, and has its own due time within the hard end. If that is too short for a late repair, the step aborts as `RoundFailed`. Promise 3 should say so.
- **What it reports** is `step.Round`: `Delivered` for those at that state or beyond, drops, the guard's refusals, and `Averaged` where `Decide` would commit. `warrant`'s other conditions go between those two.
- **`member`** holds several inputs for a step. The seat and the serial go into `Tag.Member` and into the rotation in `allreduce/coding.go`. Owners keep parts across attempts, as now. They send means only when the schedule says that the members are all.
- **After a takeover** the round knows only what its record and the owners say, where the simulator's remembers everything. It must report each spared contribution as `Delivered` or `Dropped`, though its sender is gone.
  A refusal that was not stored as a fence must be found again.
- **Two rounds may be open.** The simulator lets a later step upload while an earlier is repaired. One open round works too, at a cost that was not measured.
- **`Receipt.Member`** gets the incarnation, the seat, the serial and the cells, and an ID may appear twice. Whatever counts members as machines must count IDs: disks, voters, the guard's records, the checkers and the audit. Old receipts read as serial 0.
- **Noise**: a repair may have as much as the contribution that it replaces.

## The local API

A script that says nothing new is a worker with `Once`, none of whose passes is repeatable, and keeps working. Its peer still keeps parcels, which saves the stages before a death from computing again.
`Loss` is its `forward` and `backward` in the last stage. `Counts` false is `repeat`. `Forget` is `forget`. `Contribute` is the tally, and its answer the `average`. `"lost": true` is `IsLeftOut`.
One that does not send `"repeats": true` cannot run a pass that does not count, so its peer answers such a task by `Fail`.

New, for a script that sends `"contributes": true` in its `pipeline` request:

| Event | Meaning |
| --- | --- |
| `contribute`, with a serial | Hand the sum in, begin a new one, and keep the weights. It is answered as `average` is asked |
| `discard` | The step is over for this sum. Free its graphs, and its weights unless another seat follows |
| `"repeatable": true` in an answer | The pass has drawn nothing at random. `Stage` can tell by whether it has moved a generator |
| `"refused": true` | A number was not finite, and the sum may be spoilt |
| `"bad_input": true` | The parcel was not finite, or over `most_size`. Nothing was added |

The result comes by `catch_up`, since a worker need not have contributed. The peer calls `Fail` when a task is overdue or the connection ends.

## The conductor's part

`World.Roster` is the one place for policy. It lists who is present, and for a while after a takeover everybody. One that it has yet to hear has the plan's rate.
`IsExcused` stands for today's excused, idled and declines, and rate 0 for away. That must come quickly for a trainer that is late, as its run of microbatches waits until then.
`World.Plan` says no while the run is paused, or a base is too old for an edition's first step. Blame goes by the fences of steps that commit.

## Five people, by files

The messages land first, in the first quarter of an hour. Until the switch, each part can land unused.

| Who | Files | Done when |
| --- | --- | --- |
| 1. Leader | `proto/`, the conductor's `pipeline`, `passage`, `warrant`, `decide`, `early`, `split`; `coordinator/term.go`; the ledger's records; deletes `dealer`, `barrier` | A calm step commits through the queue |
| 2. Round | `allreduce/commit` and its search, `member`, `tag.go`, `coding.go`, the conductor's `membership`, `uploads`, `slices`; `Receipt.Member` | `commit`'s search passes with a second contribution and a removal |
| 3. Peer | `pipeline/station`, `peer/core`, `peer/parcels.go`, the `trainer` client, `docs/local-api.md` | The lab's trainers pass `worst-moments-12` |
| 4. Trainer | `python/swarmweave/torch/{stage,basis,desk,passes}.py`, `client.py`, the differential test | A kill in each phase gives one process's weights |
| 5. Judges | `lab/sim`, `lab/check`, `scripts/audit`, `observe` and `status`, the protocol and the promises | The storms count no microbatch twice |

1 and 3 can switch first, with every trainer as `Once`, which needs nothing from 2. **That is a step on the way, and no gain at 640.** Simulated at 1% a minute, it aborts 12 of 23 steps, as some death is always late.
With 2 and 4 it aborts none, even with whole trips. So all four must land together.
Plain stages, without microbatches, stay as they are.
