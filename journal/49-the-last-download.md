# The last download

## The problem

A member that dies with parts unsent costs everybody a second download. That should take what the slowest downlink needs,
6.5 s in the main job. [It took 7 to 18 s](19-the-main-job.md#what-the-second-run-showed), and we had suspected the test machines' network.

## The causes

A line for each second of a round, with the four links that needed the longest and the rate that each was believed to have, showed
five causes. All were in the conductor.

| Cause | Cure |
| --- | --- |
| A round that waits on slow uplinks never fills a downlink, so the belief that paced the repair was a lower bound. Newcomers' were the worst. | Three links at a time are probed with filler while the uploads go on, the slowest first, for as long as that teaches something. |
| After a change of leader, a lower bound was recalled as a limit, and was never tried again. | A recalled rate keeps its kind. |
| A rehearsal in mid-run cut slices by its bold guesses, and a real round then used them. | Only the first rehearsal is bold. |
| Stand-ins for a slow owner took turns, and each sent the same last chunks again. | A member keeps its stand-in while that brings something. |
| Urgent chunks got a rate in proportion to how many were left, so they never quite finished. | The weight has a floor, and no cap. |

In a retry the keepers and each group's strongest owners now get the result first. They can then store it and serve it to the rest.

## The result

One stage of the main job, at MTU 9000, took 42.5 s when calm. With a 10 Mbit/s peer killed at 39.5 s it took 50.1 s, and
with the leader lost as well 53.0 s. The 10.6 s after the death are 1.25 s of silence, the download, and the commit.

`attrition-56` has downlinks that need 21 s for the result. A slow peer that dies there between 37 and 43 s makes a round of 1.5 to 1.6 floors,
whatever we do, unless its part of the average were kept. That would not be the average that was promised.
