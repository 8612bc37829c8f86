# One core for the peer

## The problem

The simulator ran the real member, station, shelf and replica, but not `internal/peer`, which leads them. It had its own `obey`, `report`,
`settle`, pump, and a trainer that went through a step by its own rules. Each change was written twice, the two had drifted apart, and no
seed had ever run the code that decides when a hand-in is taken or a result is given.

## The options

| Option | Why not, or why |
| --- | --- |
| Run package `peer` itself under `testing/synctest`, with made-up sockets | Goroutines take a lock in no fixed order, so a seed would not replay. Not built. |
| Export the checks as predicates, and let each side call them | The order of the checks is the logic, and would still be written twice. Not built. |
| Events in, and a list of effects out, as the conductor has | The pacer asks the links questions amid a decision, and each frame would cost an allocation. Not built. |
| **Narrow interfaces for what cannot block, and actions for what can** | Chosen. |

`core.Core` takes orders, frames and the time, and calls `Links`, `Lines` and a `Host`. A trainer's request is a `core.Call`: a row of phases, each
one function. `Advance` goes as far as it can, and returns an action, such as `Inspect`, `Deliver` or `Wait`. The daemon does that in the call's
goroutine, without the lock. The simulator puts it on its agenda. Leaving is a state machine, `Presence`.

This leaves two seams for later. A second contribution in a step is another row of phases, and `Offer` is the only place where one enters the member.
Reducing and coding happen only in `Pump`, and could become actions as an inspection is.

I first wanted to keep every trace as it was, and prove the move with `scripts/checks/same-traces`. That is impossible: the copies differed in when a
report is sent, which moves every seed.

**Still in the daemon alone**, and so not simulated: dialling, the dossier and the checks against a ledger that has gone back, recipes, and all that
reads or names real files. The simulator has its own disk, so it also has its own few lines that sort a file of an earlier life into whole, partial and damaged.

## Where the copies differed

The simulator now does as the real peer does in each.

| | The real peer | The simulator's copy |
| --- | --- | --- |
| A pace turns busy, or the first stage has nothing left | Reports at once | Waited for the beat |
| The beat of a crowded stage, or a cruising uplink | 500 ms | 250 ms |
| A report on the beat | Is made before the member's tick | After it |
| A round begins | Tells the pacer the size of a frame | Told it 0 |
| Parcels and chunks on one uplink | Each is charged to the other's pacer | Neither was |
| Acknowledgements of parcels | Are not charged to the uplink | Were |
| A peer that still reads its disk | Says that it may have more | Said so only after a failed read |
| A restart without a state's file | Goes by the folder's mark, and keeps all results until it knows | Had no mark, and kept them by age |
| A sync fails | Stops keeping results for the absent | Went on |
| A hand-in with a state | Says that it is a gradient, so the guard judges it | Only in the guard's stories. The others now switch the guard off, as an organiser would. |
| A hand-in without a state | Counts only in the stage that it names | Counted in any |
| A hand-in with a state | Is never previewed, as it is not yet bound | Was, half the time |
| A hand-in for a decided step | Is not read | Was |
| A hand-in that is held, refused or stale | Ends the call with an error | The call waited on |
| A trainer that hangs up amid its inspection | Its input is dropped | Only if the edition had changed |
| A suspended peer | Fails its trainer's calls | Served them |
| No leader for 90 s, or no chunk for 20 s | The call fails, and the trainer asks again | Waited for good |
| A result that the peer did not vouch for | Is held to the run's bounds, which needs a schedule | Was given as it was |
| A result that is about to be given | Is lent, so that it stays | Could be pruned |
| A receipt that gives steps up | Is `stale` for a trainer with a state | Was an abort |
| An archive's script with another recipe | The archive says that it has none | The archive left the run |
| A leaver without an archive | Waited 2 s, and then showed its files | Showed them at once, and waited only at a run's end |
| A leaver's patience | A minute from the last request, or 10 s without a coordinator | A minute |

The last two rows were bugs of the real peer, which the simulator found within its first hundreds of seeds:
[leavers could not see each other's saves](bugs/a-lingering-leaver-hides-its-save.md), and [asking kept a leaver for ever](bugs/asking-keeps-a-leaver-for-ever.md).
The sweep found that [a wait for a result outlasted an edition](bugs/a-wait-for-a-result-outlasts-an-edition.md). Writing the phases in a row showed [a crash](bugs/a-seatless-hand-in-crashes-its-peer.md).

That a hand-in with a state is never previewed looks like an accident. It costs the time of an inspection in every step of a real run, and is left for the work on speed.

## Planted bugs

`TestPlantedPeerBugs` plants nine in the core, and each is caught. An older plant, by which a peer goes back to an old schedule, now takes out the core's check of an order's rank.

| Plant | First seed | Caught against |
| --- | --- | --- |
| A peer keeps to its old plan | 1 | Progress once the faults stop |
| A stale hand-in is taken | 22 | Nobody wins a disagreement |
| A result is given before the commit | 1 | One outcome a step |
| A damaged result is given | 88 | The right average |
| A keeper says that it has synced, and has not | 1 | A committed result is kept |
| A sync that has failed counts as a copy | 26 | The same |
| A receipt that was missed is never read | 7 | Progress |
| A hand-in does not wait for the microbatches | 1 | Progress |
| A leaver waits for nobody | 5 | A run that ends leaves its last step |

The suite plants the first three in every run.

With a tenth of the seeds that `-plant` takes, 29 of the older plants were tried. 21 were caught. Six were missed as they are on the build before, and one no longer compiled, which is mended.
"The ledger's record passes for a copy" was missed, and then caught in 8 of 400 seeds, where it was in 13. The rest of `-plant` was not run.

## Seeds

The same 10,200 seeds from 76000000, all trials, on `44f658b8` and on `5e4ad559`. Other changes lie between those two as well.

| Story | Seeds | Fail before | After |
| --- | --- | --- | --- |
| `averaging` | 3,000 | 0 | 3 |
| `training` | 1,000 | 0 | 0 |
| `archive`, `states`, `beginning` | 500 each | 2, 1, 0 | 0, 0, 1 |
| `training --ahead`, `ties`, `guests`, `averaging --target`, `averaging --large` | 500 each | 0 | 0 |
| `disks`, `lies`, `custody`, `haste` | 200 each | 2, 1, 1, 1 | 1, 0, 0, 0 |
| `idling`, `overlap`, `training --editions` | 200 each | 0 | 1 each |
| `ring`, `hitches`; `rogues`, `hangs`, `dips`; `attrition`, `rough` | 200; 100; 50 each | 0 | 0 |
| All | 10,200 | 8 | 8 |

Before, 190,770 steps committed and 13,761 aborted. After, 191,993 and 14,478. That rise was not traced.

The failure with editions was the peer's, and is fixed. `averaging` 76002689 is of a kind that the copy could not show: a peer is moved after its hand-in, which is withdrawn, and a new leader drops it as if it had restarted.
That costs it one step, and is not fixed. Two more of `averaging` are in the table below. The other four wait too long for a straggler or for microbatches, as open bugs do.

A seed's swarm and planned faults survive a change to the protocol, and only its later dice move. So `lab sim --retake N` now throws just those anew.
That tells luck from cause: a pinned seed that failed after the move was retaken on both builds.

| Seed | Retakes that fail before | After | What it meets |
| --- | --- | --- | --- |
| `rough` 5500145 | 5 of 12 | 1 of 12 | [An open bug](bugs/a-rough-line-gets-its-result-late.md). It had passed by luck, and is now that bug's marked seed. |
| `rough --target` 93000036 | 0 of 8 | 1 of 8 | The same. It passes again since a target is coded at rates. |
| `averaging --target --large` 21097 | 1 of 20 | 0 of 20 | 29 ms over its allowance. It passes again likewise. |
| `ties` 44, in the range of `TestTieSeeds` | 0 of 150 | 5 of 150 | [An open bug](bugs/unsaid-ends-leave-no-last-checkpoint.md), and now its marked seed. |
| `averaging` 76000660, of the sweep | 16 of 150 | 16 of 150 | A sound member is blamed for another's slow uplink. |
| `averaging` 76001472, of the sweep | 3 of 150 | 5 of 150 | The same. |

In `ties` 44 two replicas have drifted apart, and their trainers end unannounced just before they would be told to reload. I take the higher rate to come from the trainer: the old one asked to catch up at every
order, even when it was current. The new one makes real calls, each of which sends a report, and so asks only on its peer's beat. That was not tried apart.

Nearly all marked seeds stopped showing their bugs. Each test now names a retake that does, and tries 200 more if that one has moved, so the next change need not search again.
Four seeds were not found in 240 retakes, and two with rough lines not in ten. Their bugs' files name them. The pinned seeds of bugs that are fixed still pass, but most no longer take the course that found those.
[One marked script](bugs/fast-joiners-trail-three-slow-members.md) had shown only a fault of the simulator's copy.

## Size

| | Lines before | After | Branches before | After |
| --- | --- | --- | --- | --- |
| `internal/peer` | 6,349 | 4,989 | 1,172 | 824 |
| `internal/peer/core` | | 2,291 | | 394 |
| `internal/lab/sim` | 10,805 | 10,951 | 2,561 | 2,556 |

`Peer` goes from 60 fields and 93 methods to 34 and 66. I had expected a thousand lines to go, and about as many came (a few of them from other changes): the interfaces, the actions and their comments, and on both sides the code that does them.
The simulator's copies were short because they left most of the rules out. A seed takes as much processor time as before: 11.1 s for 200 of `averaging`, from 10.3, and 13.0 s for 20 of `states`, from 14.9.
