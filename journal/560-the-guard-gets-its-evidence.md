# The guard gets its evidence

## The problem

Honest work can look like a slip, so [the guard only named such a peer](335-a-gradient-counts-whole.md), and went by [a loss](460-a-leap-and-its-loss.md) that scripts did not have to give. On real processes, `009f696a` then let
one trainer ruin the model, and named neither zeros, a doubled weight, nor a flipped sign beside zeros. The table at the end has the figures.

## A loss is required

The wrappers refuse a step without one, before anything is handed in. A trial of one or two peers has no majority to judge by, so it is exempt, and first attempts keep working. A closure's result serves as the loss.

| For a client of one's own that gives none | |
| --- | --- |
| Its peer refuses the hand-in | No. Every client that follows `local-api.md` would break, and one that says 1 every time would pass. |
| It loses the benefit of the doubt | No. That suspended 22 of 28 honest members that turned to other data. |
| A named suspect pauses the run at once | No. Every honest shard would. |
| The members' norms stand in for the loss | It paused 8 of 16 honest runs: the others' norms rise 1.2 to 2.4 times beside other data. |
| **The same, once they have grown as far as raises an alarm** | Chosen. It paused none of the 16, and 8 of the 9 ruinous runs, 8 to 84 steps after the turn. |

A plain `Peer.average` names no state, so the run knows of no model there. Its vectors may be anything, and only absurd ones are left out.

## Names

- **A flipped sign.** The test asked whether a member's agreement was the opposite of its stage's. Among three, one flipped gradient cancels the other two's agreement, so the stage's was 0 and the test had no power.
  It now looks as far below 0 as the member's own past lies. On the 16 honest runs it names the same members as before. Beside zeros, two gradients oppose each other, and nothing says which is wrong, so both are named.
- **Zeros** had no size, and so passed every rule. They are now odd beside any gradient that is not.
- **Half of a stage** at ten times the size was its own standard. For a name, the lower median now serves too.
- **A doubled weight in a pipeline** is proved by the stages' totals, and is an alarm. Where microbatches weigh unequally, the alarm names the others that could have caused it, so nobody is framed.
  No alarm follows straight on an abort: a stage whose script weighs wrongly would otherwise lose every peer that was moved there.
- **A doubled weight elsewhere** has twice the energy that it should. Held against the stage's upper median, to which it contributes, it was not named among four in 130 steps. Held against the members of the middle weight, it took 17.
  It is not named where signal prevails over noise, as more samples then change no norm.
- **A name lasts.** One sound step, a dip of the evidence or a restart used to clear it. It now takes as much evidence to the contrary.

## The pause

Rules were tried on traces of one process: the examples' transformer in 18 cases, the 16 runs of `honest_volunteers.py`, and 8 honest leaps. The guard's own code replayed them.

| Pause if a suspect is named, and | |
| --- | --- |
| the loss has jumped | No. Every honest run has a spike, and 10 of them a suspect. |
| a running mean of the loss makes three new highs | No, on paper. It goes on rising for a dozen steps after one leap. |
| the mean of four steps makes three new highs | Not enough, on paper. The others' loss does rise while the model learns a heavy member's data. |
| **the same, and the members' losses have not fallen in their weighted sum** | Chosen. Honest gradients lower that sum. It paused no honest trace, and all six ruinous ones in which nobody was suspended. |

A script that negates its loss tells a loss that falls, so one of the other sign is left out of the sum. An edition or a rewind begins the trend anew. The finding is in the receipt, and the leader turns it into the ordinary control, as it does an archive's objection.

**Wrong guess:** that the pause would come before the damage. Times -10 from two of four takes the loss from 2.7 to 16 in the 12 steps that tell it from a spike. The pause keeps the way back short, and the rewind mends the model.
A slow ruin can outlast the volunteers' two checkpoints, so a rewind may need an archive.

## On real processes

`scripts/checks/bad_volunteers.py attacks`, one run each. Steps count from the first bad one. After a pause the script revokes, rewinds if `status` offers that, and resumes.

| Run | Fault | Before: named, final loss | Now: named, what followed, final loss |
| --- | --- | --- | --- |
| Three peers, `--noise 0.05`, bad from step 80 of 200 | none | 2.567 | |
| | times -10 | 2, 2.595 | 2, suspended in 8, 2.595 |
| | flipped sign | 6, 2.666 | 6, 2.663 |
| | zeros | never, 2.594 | 3, 2.597 |
| | doubled weight | never, 2.571 | 21, 2.569 |
| | flipped sign beside zeros | never, **3.41** | 22 and 3, paused in 53, 2.718 with the one peer left |
| The same, bad from step 1 | flipped sign | | 49, 2.837 |
| Four peers, bad from step 1 of 200 | times -10 | 6, **77.05** | 6, paused in 20 and rewound, 2.553, as without that peer |
| Two stages of three, `--noise 0.05`, from step 50 of 150 | none | 2.646 | |
| | times -10 | | 25, suspended in 33, 2.821 |
| | zeros | never, 2.713 | 13, 2.658 |
| | doubled weight | never, six aborts | 5, suspended in 11, four aborts, 2.636 |
| | flipped sign | 61, **3.80** | **not in 100**, 2.689 |
| | flipped sign beside zeros | never, 2.749 | 58, 2.780 |
| The same with `--microbatches 10`, from step 40 of 90 | none | | 2.803 |
| | flipped sign | | 40, 2.847 |
| | flipped sign beside zeros | | 12 and 3, 2.892 |

With three microbatches a peer, one peer of a stage has them all in most steps, and no angle can be measured. Which peer that is differs from run to run, so those rows are no fair race.
A flipped sign that takes every microbatch is named by nothing, and only the jump of the loss shows in `status`.

Five of the 16 honest runs were repeated on real processes. None was paused, and no gradient was left out. In three of the pipelines, one step aborted early on, and in at least one an honest gradient had been left out.

## The loss in `status`

Its trend ran on across editions, so other data passed for a jump, and the fall from there for a plateau. Each edition now has a trend of its own, and a plateau is sought only since the last jump. A rise with an edition is a remark.
