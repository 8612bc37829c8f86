# Searching and simulating the new step

Both are in `internal/lab/stepsim`, run the real cores of [530](530-the-new-step.md), and share one judge. [600](600-breaking-the-step.md) has a third test, by a second reader.

    scripts/checks/search step
    scripts/checks/search step --plant
    swarmweave lab step --seeds 5000

## The judge

Trainers compute with hashes. An output hashes its input and any mask, and a gradient is the activation for which it was made. Each parcel is stamped with its key and its cell.
So a trainer can tell a parcel of another plan, base or forward pass without traces. Each keeps its own list of what is in each sum. From the ledger the judge takes only seats, fences and outcomes.

It checks that no cell is in two unfenced sums, and that a receipt has each cell once, with the trainers' own sets and weights, no fenced sum, and exactly the round's result.
A worker must take no parcel from a seat that it knows to be fenced. No honest seat is fenced as a liar, and no present one as absent.
An abort needs a stage that truly has no worker, or two refusals. The simulator also excuses an overdue step with 50 true absences that is still counting: see 600.

## The search

It tries every order of orders, reports, letters, passes, uploads and ledger writes, with a bounded number of faults.
Those are death, false suspicion, goodbye, a lost trainer, NaN, a bad parcel, a microbatch left out, a dropped or refused contribution, a slowdown, a cut, shortening, a lost or repeated letter, a stale order or report, and a new leader whose predecessor's write may yet land.
A path without further faults must end with every step decided. One that stops, meets itself, or fills the ledger is a failure.

The cores have no code for it. A state is hashed by reflection, so a new field cannot be overlooked. Each input is given to each state of a core once, and after that looked up. That gives some 70,000 states a second on a loaded core.

The first try let everything happen in any order, and three stages with one fault did not end in three minutes. So a scope may take some kinds of event to happen at once.
Most vary either what passes between workers or what passes between them and the leader. Two scopes vary all. **No time passes in it**, so the rules of `pace.go` and `Patience` are left to the simulator.
It has at most three stages, six workers, four microbatches and three faults, and never all of those together.

On `99e1bfa7` all 29 scopes pass, with 54 million states. The suite has seven of them, with 0.7 million. The largest:

| Scope | Million states |
| --- | --- |
| A whole trip from the middle, any fault | 13.4 |
| Masks, two lost workers | 8.0 |
| Two stages, any two faults among workers | 7.8 |
| A ring, two lost workers | 5.9 |
| Two open steps, any fault with the leader | 5.4 |
| One stage, any two faults, nothing at once | 3.3 |

## The simulator

It adds time: links, trainers with several GPUs, rounds, pauses, restarts, elections, and writes that are lost, repeated or late. A storm has up to four stages, five workers each, and three open steps.
Its round is a model, not `commit.Round`, which cannot take two contributions from a peer yet.

On `99e1bfa7`, 2,000 seeds pass, with 172,000 faults, 73,000 fences, 7,300 takeovers and 409 writes that landed after their leader had died.
They have 17,291 commits, and 6,709 aborts: 5,392 for no worker, 694 cancelled and 623 refused twice. On `8a4c5f0a`, 5,000 seeds passed. The suite runs 300.

Most of those aborts are of stages with one or two workers, in storms that strike each worker up to twenty times a minute.

## What they found

| By | The hole | The cure |
| --- | --- | --- |
| Storms | A leaving trainer that contributes once, with two GPUs, handed in for the later step first, and so lost the earlier sum | It contributes in order |
| Search | Such a trainer died while handing in. Its successor could have repaired the step, but the worker stayed closed, and the step aborted | Closing ends with the trainer |
| Search | Two slow workers shed one cell to each other without end, an entry each time. It first showed as scopes that never ended | A seat sheds again only if it has slowed down again |
| A storm's log | The order after a grant still had the old advice, so the seat yielded the same cells again | A grant clears the advice |
| Reading `local-api.md` | Today's trainers may leave a microbatch out in any stage, which the core could not do | Skipping by all stages' yields |
| Reading the conductor | A plan can change the batch, and the shape was a setting | It is in the opening record |
| The timed runs | The first cure for slow workers halved the real job's speed | [532](532-what-a-death-costs.md) |

None of those was of safety. **The second reader found three that were**, and neither the search nor the storms could have: 600 has them, with some fifteen of time and tokens.
The world had no worker that uses a serial twice, no trainer whose dropout changes, and none that heeds `repeat` in its forward pass. My wrong guess was that a search which passes says much about what its world leaves out.

## Planted bugs

`planted_test.go` has 24, among them: no fence, a repair before its record, a new leader that divides anew, a fenced parcel taken, a commit with a gap, a fenced sum that stays, and a stale yield believed.
The search and the storms each find every one. With the new leader's, the storms mostly see an honest seat fenced as a liar first. One seed in 1,800 got as far as a cell in two sums, on an earlier core.

Three last checks in the cores turn most bugs into a fence, an abort or a panic, so the plants switch those off where the judge should speak.
Three plants at first escaped the search. Two needed a second fault. The third, a parcel of another step, showed that a window of one had kept two steps' microbatches from ever being under way together.
