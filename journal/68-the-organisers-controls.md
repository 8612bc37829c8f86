# The organiser's controls, and the volunteer's one line

**The problem.** Trying the system as a new user showed that an organiser saw no loss, and could not pause or end a
run, or change its deadline or learning rate. The only remedy for a wrong deadline was a new run. A volunteer's one line started no trainer.

## A change rides in a plan

A change must begin at one step in every stage, survive a failover, and be known to a peer that replays that step a day
later. A plan already has the first two properties, and the ledger enforces them: it refuses a plan for a step that has a
receipt, and a receipt under a plan that is not in force.

| Option | Why not |
| --- | --- |
| The organiser names a step | By the time it is stored, a stage may have begun that step. Too far ahead, and a pause comes late. |
| A record of its own, with a first step that the leader chooses | It needs the plan's transaction, its gate on deciding and its takeover a second time. |
| **The plan carries the controls** | Chosen, and the only one built. The price is a new schedule for everybody, as when a peer joins. |

The command stores the wish through any coordinator. The leader sees that its newest plan lacks it, and makes another. So a
leader that dies between the two loses nothing, and a run can be paused before it has a peer.

**A pause** is two rules: the conductor hears no hand-in of a paused step, and stores no receipt for it. Trainers wait in
the call that they would make anyway. A stop is a pause in which the peer answers that call with an error.

Two things were wrong at first. I ignored hand-ins where they start a round, but a new conductor also reads their ages, and
would have started the deadline of a paused step. They are now hidden at the one place where a seat shows its hand-in.
And a new conductor takes a pipeline's step for begun if a trainer has asked for it, so it would have planned the resume
for the step *after* the paused one, and waited for ever. `TestAPausedStepDealsNothingAndResumesUnderTheNextConductor` holds that.

**The learning rate is a factor, and is no part of a state.** Setting a rate in the optimizer would fight the scheduler,
mean nothing with several groups, and make each saved state depend on when its trainer heard the news. Each receipt has its
step's factor, the trainer applies it around that one update, and the receipt's history covers it. A trainer that replays
five steps across two changes and a failover ends on the same bytes as one that took them, and as one process.

**Under faults.** A throwaway script ran five PyTorch trainers and three coordinators for 150 s at a time, and at random
paused, resumed, set, killed the leader, replaced a volunteer or had a trainer sleep; also in the middle of a pause. Two runs
were data-parallel, and five were pipelines of two stages. In all seven, with 98 pauses and 50 kills, replicas agreed after every
step, no paused step was decided, and every receipt had the factor that the command had announced for it. Six ended with every trainer on the announced last step.
In the other, a stage lost all its volunteers, and there was no archive. The likely cause showed in a later run, in which the script spared a stage's last
replica: peers that have left keep their seats for a while, so newcomers went to the other stage, and left one against five. That was [mended later](94-tenure-nat-and-the-crowd.md#a-joiner-takes-a-silent-peers-place).
The simulator has no story with controls.

## The loss, and who gave what

The loss goes with the hand-in into the receipt, so every coordinator has it, and a restart loses only the older part of the curve.
At first a closure's return value counted as the loss. Under Lightning that is the last batch's, divided by the number of
batches in a step. The frameworks now add up their own, and `examples/frameworks.py` checks them against one process.

The page's record already summed each peer's weight, but only since that coordinator started, and the ledger keeps only 4,096
receipts. So the leader adds receipts to an account for each stage before it prunes them, with the last step entered, so that
none counts twice. Writing the account with every receipt would have put it on the commit's path.

## The volunteer

`swarmweave volunteer` runs the peer in its own process, and the script as a child. When the script fails, the peer leaves
too. Keeping it would save its measurements, but the next round would wait a whole deadline for a trainer that is not there.
It also makes the hours simple: a machine is at work, or it is gone. `--bind` sets the source of outgoing connections as well,
because a coordinator dials back to wherever the peer called from.
