# One clock for a worker

**The problem.** Eight clocks in three packages judged a worker, and none knew the size of its work. Under a deadline of two minutes, a hand-in of 10 s aborted steps, and so did a pause of 6 s in a stage's only peer.
They were slow too. In `bad-evening-640`, 19 hung trainers were fenced after 8 to 11 s, though 60 others in each stage could have redone their cells in one.

## The rule

A peer only measures. Its report has a **pulse**: one count, whether its trainer has a task, whether that has asked for a step since the last was decided, and for how long it has been silent.
The count rises with every pass and each chunk of a hand-in. While the trainer has nothing to do, it rises with each chunk of a parcel too.

`step/pace.go` has one clock for each worker, through all open steps. It runs while something waits for that worker, its count stands still, and it is heard.

| A worker is fenced if | And |
| --- | --- |
| It has stood still for longer than others of its stage would need for the cells of all who stand still | For 7 s beside one other, and 3 s beside six or more. A trainer that has stopped saying `alive` has 3 s |
| Its backlog would take over twice as long, at its pace, as those who are done would need for all its cells | It has already cost them that long |
| Its sum would take over twice as long to arrive as the others need to make and send it again | It has already cost them that long, and 5 to 7 s, or 3 once the round is past its deadline |
| It has stood still for 0.6 deadlines | Another is there, though nothing shows that it is quicker |
| Its peer is silent | Another is heard |

Otherwise it is awaited. The step aborts if a stage has had no trainer for a deadline, if all of a stage's have stood still for one, or if nothing has moved for one.

What the others would need is the cells over their rates, two microbatches for the trip, a second upload if they have had their first, and 1.5 times the longest pause that they, or most of any stage, have come back from in the last two steps.
Their rates are the lower of what they claim and what they have shown in this step. Only these count as others:

- Those who do not stand still themselves. So all are never fenced for being equally slow.
- Those who have asked for a step since the last commit. One that has not may be in the same update or evaluation, with no task to show it.
- Against a worker that is handing in, only those who have handed in. Nobody else knows how long that takes.

## What it gains

The simulator, three stages, a calm step of 4 to 5.5 s, a deadline of 60 s, hangs of 25 s. Seconds that the longest step costs beyond a calm one, for faults at three moments, with overlap and without (`TestAHangOrAFallenLineCostsAStepLittle -seeds 1000`):

| | Workers a stage | Before | After |
| --- | --- | --- | --- |
| One GPU hangs, and its trainer says `alive` | 6 | 10.1 to 11.1 | 2.1 to 3.3 |
| | 2 | 4.9 to 14.6 | 4.9 to 8.9 |
| One hangs in each stage | 6 | 10.5 to 12.4 | 2.2 to 3.6 |
| | 2 | 6.7 to 24.5 | 6.7 to 10.8 |
| One is stopped in each stage | 6 | 2.3 to 3.4 | 2.4 to 4.0 |
| A whole stage is stopped | 6 | 30.1 to 48.4 | 25.0 to 25.6 |
| | 2 | 25.7 to 32.2 | 24.9 to 25.8 |
| One uplink falls so that its sum takes 40 s (`TestASumThatTricklesIsComputedAgainUnlessAllDo`; the rule on sums alone) | 4 | 44.3 to 45.3 | 6.7 to 7.3 |
| | 2 | 42.3 to 44.1 | 9.3 to 13.4 |

On real processes: 13 drawn peers (`lab draw --pipeline --seed 101`) in four stages with overlap, one run each, side by side, with under 0.04% of packets late. A calm step takes 11 to 13 s.

| The step in which | Before | After |
| --- | --- | --- |
| A quarter of the trainers hang for 30 s | 32.3 s | 15.1 s |
| All of a stage's hang for 20 s | 38.1 s | 29.7 s |
| All of a stage's peers sleep for 6 s | Aborts, and the next commits after 26.4 s | 25.1 s |

In the last, the first peer that woke had all cells shed to it. Now none has a rate until it has been heard for a second.

In the sweep, every trainer or link becomes slow at once, unannounced. Of its first 120 cases, 30 fenced a sound worker or aborted a step. Now no step aborts in any of the 270, and 269 fence nobody (`-seeds 1000`, at `6f406233` and shortly before).

Among 640 (`bad-evening-640`, one run each, both with an overloaded leader), the 19 hung trainers were fenced 7.6 to 8.1 s after they froze, and nobody sound with them. That is hardly sooner than before.
The leader's ticks were 0.6 s apart, and reports waited for its lock. The clock runs only while a worker has been heard within a second, so a slow leader slows it. A peer could send its own measure of its trainer's stillness, which was not tried.

## What was tried

| Try | What came of it |
| --- | --- |
| Take a fellow for sound if it has moved 2 s after the suspect stopped (on paper) | Results reach members seconds apart, so the last to begin an update would vouch against the first. And where each stage has a hung trainer, nobody can move. The peer knows better whether its trainer is between steps |
| Count every chunk of a parcel (on paper) | A hung trainer's inputs go on arriving for a window's length. So chunks count only while it has no task |
| Fence a backlog once it has lasted 3 s and looks twice as long as a repair | With passes of 5 s, a spare that had just been given cells was fenced before it could end one: 5 of 24 cases. It must first have cost as much as the repair would |
| One microbatch's time for a repair's trip | With parcels of 5 s, a sender of four at once was fenced, as none had arrived yet. A repair fetches and sends, so it is two |
| Restart a backlog's clock when it grows | Neighbours that give up ask again, so it always grew, and an uplink that fell twentyfold held a step for 30 s |
| Fence the silent as soon as the stage has another | When six slept at once, five were found silent 0.2 s before the sixth, which got all their cells: 26 s for a sleep of 6. The other must have been heard within 2 s |
| One patience for the whole step | Repairs in other stages restarted it, so a stage that hung held a step for 30 to 43 s under a deadline of 4. A wedged stage now has its own |
| Count a parcel that is half sent as half | It moved the sweep's one failure from parcels of 20 s to those of 12 |
| Restart the wait for a stage without trainers at any move | With three open steps, work on the later ones held the oldest for 40 s under a deadline of 4 |
| Fence a swallower after 7 s | That came before the 10 s after which a worker yields the cells behind a cut, which voids nothing. It has 12 |

## What is left

- With parcels of 20 s, overlap and four workers a stage, one that had handed in and still had three parcels to send was fenced. Its sum stood, but the step took 179 s, against 105 with that rule off.
- The conductor, the step and the crew gained about 120 branches, of 3,420 with the step's subpackages. The timers that went were simple, and weighing a repair is not.
- Three timers remain outside the core, and none judges a pace. A worker yields the cells of a neighbour that it has not heard for 10 s. A trainer that comes late is dealt nothing. And the conductor says who is silent.
- If a first update or evaluation begins over 3 s sooner in one worker than in its fellows, that one is fenced, as nothing tells it from a hang. A fence costs its work, and no step.
- If a whole stage falls silent amid its upload, the round drops those sums, and the first worker that is back gets all the cells.
- A stage whose last worker has really died now waits until a plan brings another, or for the deadline, where it aborted after 3 s.
- A trainer that freezes between two requests looks like one that evaluates, and is started again only after 30 minutes.
- A script that cannot repeat a pass makes every fence cost all stages' work, so beside one, a worker has 0.6 deadlines.
