# The sixth audit: targets, large stages, and no last resort

Since [the fifth audit](72-the-fifth-audit.md) came targets, large stages, head starts, idled peers and the end of the last resort.
Only targets had trials. Somebody who wrote none of it listed the new claims, and added five swarms. [The table of claims](140-checking-checkpoints.md#earlier-checks) has the outcomes.

| To try | The difficulty | What the trial does |
| --- | --- | --- |
| Large stages | 257 peers do not fit beside the other swarms. | Its coordinators are built to take five for large. Each excerpt is held against the ledger's receipt, and the other rules judge that. |
| Idled peers | Nobody can ask to be idled. | Two peers join a pipeline on 1.5 Mbit/s. Once one is idled, the others of its stage die. |
| No last resort | A wrong state must be all that is left. | One trainer spoils the last update and alone saves it, and that result is deleted. On 4b17235 all three trainers then load the wrong state. Now the stage waits, and an archive rolls back one step. |

## A cut that is found pair by pair

The first whole run, at a load of 120 to 480 on 32 cores, broke `within_deadline` twice. Both times two peers were cut from two others.
Everybody counted, with the right bytes, but after 8.6 and 9.9 s.

I first blamed the estimator's rule that a jammed peer has no cuts. That was never shown. A debug log of another cut showed something simpler: a cut is
forgotten as soon as no bytes wait on it, and takes over 2 s to be found again. That fits the second case, in which slices moved three times.
In the first, nothing moved until the deadline, and I do not know why. Since 3b70939, slices avoid a peer that was cut earlier in the step.

To measure it I ran that trial 20 times on each of three builds, on a quieter machine. None broke a rule.

| Build | Rounds of one attempt and over 2.5 s | Their median | The slowest |
| --- | --- | --- | --- |
| 8e85b2a, as last audited | 24 | 4.2 s | 7.9 s |
| a7fdee9 | 20 | 4.1 s | 5.9 s |
| 63a3790, with the change | 20 | 4.1 s | 6.9 s |

So it was no regression, and these runs show no gain from the change. The failing seed passes on 63a3790, but a seed does not repeat an overload.
A peer that is cut from all others can still hold a round for 9 s. The rule allows that, as the round has a retry.

## Real power loss

`power.py` had not run since the round's rules were rewritten. On five virtual machines of two cores, three runs went on side by side: a plain one,
one with states and a target, and a pipeline of two stages. Each had a coordinator and two peers on every machine. A fix landed during the first test, so there was a second.

| | c68d28d, 12 minutes | 63a3790, 6 minutes |
| --- | --- | --- |
| Partitions (with no majority), and pauses | 2 (1), 1 | 1 (1), 1 |
| One machine loses power (and returns on an old disk, an empty one) | 4 (1, 1) | 3 (1, 1) |
| All lose power (frozen just after a commit) | 3 (2) | 2 (1) |
| Commits, and results read | 3,150 and 31,084 | 1,540 and 16,478 |
| Violations | 0 | 0 |

Nothing committed without a majority, every restarted peer counted again, and no call for an old result was refused. The deadline and the hard end were not judged.
Four peers were still fetching their 50 old results, at about one a second, when the next cut came.

## An earlier alarm

`same_bytes` once said that a call had "hung, or its result file was gone", and a starved machine was suspected. But the machine had stalled for 0.2 s at most.
The trial had deleted a lossless result under a running peer, which then named that file in 269 replies over 14 s. c8bd55c fixed that, with no test but this trial.
Three other alarms in those records were the judge's: it took only one weightless call for the one that counted.

## Changed tests

I read every change to a test or a judge from 599eb12 to 63a3790. No fault test's limit, timing, workload or seed was changed.

- **The tests of the last resort** demanded that a peer be given a state that may be wrong. They were wrong, and their heirs demand the opposite, in more cases.
- **The simulator's judge is looser**, as the promise is. It excuses a stall if the only way on is a state that nothing vouches for, and not only after a tie.
  Its rules on wrong states are untouched. The old judge still passes 300 fresh seeds each of `beginning`, `training` and `ties`, so the excuse is seldom needed.
  It does not demand that a stage's last peer vouches for itself when it parts.
- **`TestAPipelineByHand` is looser.** The time to fill a pipeline was exact, and may now be anything from 1 to 2.5 s. The model changed, but the new figure was not worked out by hand.
- **A check of a decoded result** is good for 2 minutes in its test, which demanded just that, and now allows 5. Neither of these two is a fault test.
- `ties` 3001544 still passes only by its timing, and [its fault](71-the-last-seeds.md) is open.
