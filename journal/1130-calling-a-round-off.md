# Calling a round off

## The problem

A pipeline's round is timed from when its stage has all its contributions. If one is then lost, others compute its cells again, which takes as long as a share of the step.
The deadline is chosen for the upload, so with steps of 30 s and a deadline of 5, [one death aborted the step](bugs/a-death-in-the-upload-aborts-a-long-step.md).

## The options

| | |
| --- | --- |
| Stop the clock during any repair | No. A round could then outlast its hard end without anybody's being told |
| Call every round off that loses cells | No. A quick repair fits, and the third promise would say less than it can |
| Forecast the repair, and call off if that passes the hard end | No. It would be a ninth clock on workers' rates, and a wrong forecast still aborts |
| **Call off once the new contribution could no longer have a whole deadline** | Chosen |

A replaced hand-in already had a deadline of its own, cut short by the last call. The rule is that it is never cut short. That needs no forecast: it is so from 5.4 s into a round with a deadline of 5 s, from 11 with 20, and from 47 with 120.
A later loss calls the round off as soon as its fence is stored. An earlier one does at that time, if the repair is not in.

## The rules

- Only a fence in the ledger is a reason. **Wrong guess:** that lacking contributions would do. A new leader lacks all that it has yet to hear, and each takeover would have restarted the clock.
- The next round begins when the stage has all its contributions again. It has the same members, slices and parts, so nothing is sent twice. Whoever was dropped for its link stays out.
- In between, the step's own patience holds, as before the first round.
- After three, the next round aborts at its hard end, as all used to.
- The record of the clocks says that one stands, and how many cells had been repaired. A leader of protocol 10 takes that for a clock at nothing.
- The receipt has `called_off_s`. The lab, the audit and the simulator want a repair beside it, hold each figure to the hard end, and time the last round by their own clocks. If that aborts, the lab and the audit go by its receipt's `elapsed_s`.

## What is left

A contribution that is lost in the last second before the hard end still aborts the step, if its fence is not stored by then. Only a round that is late for another cause gets so far.
