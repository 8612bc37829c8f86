# A sound peer can still be left out of a step

**Open.** PROMISE

**How it shows.** When owners are lost one after another late in a round, members that must send again run into the last call, and are dropped or the step aborts.
It has also been seen on rough lines, for a helper at 0.1 Mbit/s, and for a peer that two plans move there and back. It costs time only: the average is right for its receipt.

Machines that are starved of processor time also drop sound peers, and [have heard an outcome 5.5 s after the hard end](../docs/audit.md#what-failed).

**What is fixed.** [Cuts](bug-a-cut-costs-more-than-the-fewest.md), [a straggler that used up everybody's time](bug-straggler-past-deadline.md), [a hung disk](bug-hung-sync-aborts-every-step.md) and [an owner that is moving](bug-a-moved-owner-owns-nowhere.md).

**What is not.** Bytes that must go again can need more time than the hard end leaves, and the hard end comes first. The other cases were not traced. Eight minutes of the rough soak with seed 9 now pass; the whole 30 were not run.
`TestASoundMemberKeepsItsPlaceHoweverManyOwnersAreLost` is expected to fail.

**Attacked** by somebody else: two more simulated cases are open, both with `--target --heavy`. In `archive` 5415 a trainer calls 0.1 s before a deadline, but its hand-in counts from the end of its inspection,
so the next step does not wait for it either. In `disks` 3101137 one peer owns every slice of two stages, and the other member of its stage of two is dropped for its download.

`lab sim --story disks --target --heavy --seed 3101137` shows it too: one peer that can be dialled owns both stages of nine peers, and downloads take up to twice the deadline.
Seed 3101117 of that story also fails, as faults leave one peer for a pipeline of two stages, and the judge still wants progress. Neither run gives a wrong answer.

In `archive` 3202990 with `--target --heavy`, a newcomer to a stage of one sits out more steps than the judge allows, as it recomputes that replica's state over a slow line and does not copy it.

Two more seeds drop a sound peer, and were not traced: `archive` 3302718 with `--target --heavy` for want of a hand-in, and `dips` 8302007 with `--target --large` for its upload.
