# A stage's needs are one list

## The problem

A run could stand for good beside machines that could help. A production stage waited for a second disk, a halt for a second computation,
and the planner knew of neither: it had one weak flaw for a stage on one computer, and a halt had a rule of its own that counted heads, dead or alive.
Once a step needs two computers' word for its weights, every death in a stage of two is such a wait.

## The oracle came first

Once a storm is over, the simulated organiser brings no volunteer and calls no edition off if the whole run has enough sound machines: two for each stage
in production, or one beside the archive's script. The story `scarcity` takes trainers from a stage for good, amid a step, by death, goodbye or the end of the script alone.

| Seeds 1 to 200 of `scarcity --production` | Failed |
| --- | --- |
| Before | 43 |
| With the list of needs | 27 |
| A held hand-in counts as a trainer at work, and a peer without a trainer is no company for a lone saver | 12 |
| A trainer that misses deadline after deadline of a stage that aborts is off work | 6 |

The first row overstates: the story then still took the last trainer of stages without microbatches, and the judge took a peer without a trainer for a replica that owes
checkpoints. The last six were that mistake of the judge too.

## The rule

- `conductor/needs.go` lists what a stage must have: computers that train, and disks. Each need has its reason for `status`, if the open step waits for it.
- **A need stands while it is met.** If the planner saw only who waits, it would take from a pair, which would then wait, for ever.
- `placement/needs.go` makes the best move that lowers the whole run's lack, until none is left. A missing trainer outweighs another stage's second site, but never its last holder.
  Each move lowers a count, so they end. A halt gets only these moves.
- A peer stops counting after 8 s of silence. A trainer whose peer lives stops after 20 s if it has lost its seat, or its stage or a halt waits. Otherwise it has a deadline.
  The 20 s double with each peer of the stage that is off work already, so a state that is slow to load does not draw all spare peers.
- A tie that recurs needs one more trainer than it has parties. Before, only a newcomer or `revoke` ended it.
- Without microbatches nothing tells a stage's dead trainers from busy ones. If another stage has passed it, they have five minutes. That is more than the oracle allows, so `scarcity` spares one trainer there.
  A move at the very moment of two deaths still takes that one, as in seed 1077 of 200 from 1000.

On real processes, with stages of two and three and a deadline of 2 minutes, one of the two was lost amid a step. The time is until five commits with two workers in each stage, in one run each on a loaded machine.

| Archive that stores | Overlap | Its peer dies | Only its trainer ends |
| --- | --- | --- | --- |
| no | no | 16 s, 1 abort | 24 s, none |
| yes | no | 11 s, none | 24 s, none |
| no | yes | 15 s, 2 aborts | 40 s, 1 abort |
| yes | yes | 13 s, 1 abort | 40 s, 1 abort |

With overlap, a trainer that hung in its update at first held the stage up for good: its request for the step ahead stayed open, and passed for work. Now a peer moves after 20 s, and the open step gives way at its deadline.

## A step that has begun

A step that is not open takes the new plan at no cost. One that is open gives way: it aborts once a stored plan brings the machines, and at the earliest 5 s into the wait.
If its round has begun, it first waits as long as a step takes. With overlap that can be two aborts, of which the second has cost no work.

**Not built: dealing the same step again under the new plan.** The step's key names its plan, so the core could. But trainers have handed in and wait for a result, and the local API has no
reply but an abort that makes them compute a step again. Every client would have had to change, to save a step's number.

**Not built: the mover votes from outside the step.** It is at work in its old stage until the step ends.

## What it costs

A trainer that is busy for over 20 s while its stage waits for it brings a spare peer there, which must fetch the state. No step aborts for that within the deadline.
