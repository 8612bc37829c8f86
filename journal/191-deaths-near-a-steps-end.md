# Deaths near the end of a step's microbatches

## The problem

In `real-job-160` the death of 5% left a stage with 281 or 73 of 500 microbatches. A stage has about four workers there, so one can have 45% of it. The deaths came while the last microbatches drained.
The audit also found that nothing is dealt again if the leader dies just after a peer, and that with overlap a trainer's restart aborts a step.

## What changed

| Rule | Before | After |
| --- | --- | --- |
| What a dead peer had is what its stage's others have not taken. Its own last word may be old, or never have reached this leader. | 143 to 145 of 200, in six scripts | 200 |
| No stage closes while quiet peers have a crippling share, for 5 s at most. Their round would wait 3 s for them anyway. | Not measured by itself | |
| With overlap, no stage closes before all microbatches are back. The last stage so begins its round 1.3 to 2 s later. | A death in those seconds was final | 200 |
| What the dead held counts against the earlier stages too, and censuses go on for as long as repeats are under way. To add up whole shares was too eager: six small deaths cost `narrow-160` over 15 s of repeats. | Not measured by itself | |
| After a death, a new leader also bars resting peers that are too new to answer a census. | `narrow-160` dealt nothing again under a new leader, and lost 389 of 8,000. That cause is inferred. | 200 |
| With overlap, a trainer that begins anew is barred like a peer that has restarted. If it is too late for that, the step commits without its share. | An abort, which costs two steps | 200 of 200 |

## What is left

A peer that dies once its stage has closed, and before its upload is safe, still takes its share along. In the real job that is about 3 s in every 12.

| Option | Why it was not built |
| --- | --- |
| No peer gets over a fifth of a stage | Only 32 of the 160 have links that can work in a step of 10 s. Two deaths would still be too many. |
| Trainers sit down again after their hand-in, and hand in a second time | By reckoning the step takes about 29 s: 3 to notice, 9 for 220 repeats on what is left, and another round. It needs a new answer in every trainer's loop, to spare one stage one step with a smaller batch. |
| Abort the step | That loses two whole steps in every stage. |
