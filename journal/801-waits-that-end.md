# Waits that end by themselves

**Problem.** [Two trials still waited for a person](692-nobody-at-the-controls.md#two-waits-that-stay), on arguments that nobody had checked. A restore, and a continent that was cut off, each cost a whole deadline.
All figures are single runs of real processes on emulated links, with the new step, on a machine at a load of 40 to 120. An independent judge recomputed every average, and found none wrong.

| Trial | Now |
| --- | --- |
| The archive is lost, a stage falls to two, and newcomers come | It goes on, after 23 s and two aborts. |
| Leaders lose power, all restart, all reboot, one is lost and a second restarts | It goes on, with no abort. The last costs 11.7 s. This had 12 volunteers in place of 28. |
| An invite that was given an end expires | `status` says that newcomers are turned away, and how to print one that lasts. |
| All coordinators reboot while two of a stage's three leave | **It goes on**, with no abort, 35 s after they are back. |
| An archive's script misses 1,100 steps | Exports wait, unless the organiser has given her word in advance. Both were run. |

## The argument for a reboot was wrong for pipelines

It said that the leavers might have committed one more step among themselves. But a pipeline's stages commit in one transaction, so any stage whose voters are mostly back would have seen that step.
A pipeline's roll call now needs one such stage, and over half of all voters, so that it rests on about as many witnesses as before.

Neither rule is a proof there, which the argument had also missed: a pipeline's stage may commit with half of its microbatches, whoever did them. What finds an old disk is that *everybody* who returns shows what it has seen, the archive included.

For a run of one stage the argument holds. I tried one more way, on paper: a leaver could hand its last testimony to the peers that stay. But it may come back, see more, and leave again, and the old word would then vouch for an old disk.

## The argument for an audit holds

While the archive is away, results pile up on finite disks. So after some time one of three things must give: training, exports, or the audit. Volunteers' sketches cannot stand in, as the audit exists to rest on no volunteer.
It is a choice and not a lack of evidence, so it can be made beforehand: `--trust-step` with a step beyond the run's end. That worked already, and was not documented. The export still names the step on which it rests.

## Voters that have gone silent

A step with under half of its voters waited its whole deadline, so that a blip would not hand the stage to a minority. But a silent peer loses its seat after 30 s, and a step that begins then does not wait for it at all.

| Way | Why, or why not |
| --- | --- |
| Count the deadline from when they fell silent | It gains 30 s at most. |
| Commit once they have lost their seats | A timer would cause a commit. |
| A restore ends all votes | The first key back could commit alone while the others dial. |
| **Abort once they have lost their seats** | Chosen. It gives a key nothing that it could not have had by handing in 30 s later. |
| **After a restore, no seat for who has missed the whole roll call** | Chosen too. Those peers are not running, and no step has begun, so none aborts. |

A step with only refused inputs [still waits its deadline](bugs/a-blip-lets-the-refused-commit-alone.md). `--force` holds no roll call, so it costs 30 s and one abort.

| | Before | After |
| --- | --- | --- |
| Four of a stage's seven are cut off, without microbatches: the gap | 121 s | 31 s |
| `TestARunGoesOnFromTheArchiveAfterItsLastBackupIsRestored` | 192 s, on another day | 71 s |

**Cost.** A cut of most of a stage that lasts between 30 s and the deadline now aborts a step, and the rest train on with a smaller batch. A minority with a faulty member is then on its own sooner.

## A continent

A pipeline repairs what the lost third had. With 18 volunteers, cuts of a minute aborted nothing, and the gaps were 10 s, and 24 s where the leader and the archive went too. I took that for the end of it, as the deadline was 30 s.

With the default of 120 s, the next run stood still for the whole cut. The archive had gone in mid-round, with one of a stage's three. The result was on two disks, and waited for a third, though the next plan had brought one after 10 s.
Such a round now aborts after 5 s and one step's time, as [one that has yet to begin](../docs/protocol.md#waits) did already. In a run of nine that met this, the gap was 39 s, with two aborts.
To have a peer of another stage keep the third copy would save those aborts, and was not built.

## Resizing, with a kill at each point

A pipeline with overlap, 8 trainers, an archive and steps of 0.5 s went from one coordinator to three, five and three, 20 times. The points are the command, the reopening, each copy, each vote and each removal. A victim was started again after 1 s.
No receipt was lost, and no step aborted.

| Killed | Runs | Longest gap, s |
| --- | --- | --- |
| Nobody | 1 | 1.1 |
| The leader, at one point of each change | 5 | 10.4 |
| One that joins or goes, likewise | 11 | 13.6 before the fix below, and 10.7 after it |
| One that stays, at every point | 1 | 5.0 |
| One that joins or goes, at every point | 1 | 15.0, before the fix |
| The leader at every point, so four and seven times within one gap | 1 | **22.9** |

The worst single kill is that of the first joiner to get its vote, before the second has one. The two voters must then resume from their disks, and could not while the second joiner still named a leader, which it did for 8 s.
It now stops as soon as that leader says that it has no majority: 7.3, 8.8 and 10.7 s. My first fix counted the voters at the end of the leader's log, where the second promotion already stood, and changed nothing.

These runs also showed why a leader logged `check the firewall` beside a restart. A follower needs up to 4 s from its vote until it serves, and was taken for one that could not connect. Its heartbeat now says when it serves.

## Protocol levels

A step's schedule now names its protocol, and with overlap no step opens beside one of another level. So a peer always knows in which version to go on. Nothing differs by it yet.

**Left.** A receipt's proof and an inventory are sealed over bytes that are marshalled again. A later release that drops one of their fields, or adds one with a low number, orders them differently. `recover` would then refuse what the other release has sealed, and say so.
