# Level disks, and the wait for an audit

## Disks

**Problem.** [The soak](800-months-in-an-hour.md) passed only with a gauge that left the witnesses' receipts out. They are bounded in bytes, and small ones take 150,000 steps to fill an archive's room. The records of checkpoints, which every witness copies, reached their bound of 1,024 only in the last third.

| Option | Why, or why not |
| --- | --- |
| Give the room its whole size at the start | The gauge would be level, and each archive 256 MiB larger for nothing. |
| Keep the receipts since the last backup | It needs the ledger's word for a folder that is there for when the ledger is wrong. |
| Compress them | They would still grow. |
| **Keep 8,192 steps, and 256 records** | Chosen. The real job's bounds in bytes and in files were at least as tight already. |

8,192 steps are twice what the ledger keeps, and over a day of steps of 11 s. An archive has the files of under a hundred checkpoints, and their records go last.
**Cost.** After the restore of an older backup, `recover` gives back no credit or loss curve for the steps before those 8,192. It sees no fork that lies among them either.

The gauge weighs the whole disk again. One soak with this change on top of `3076dd0d` passed it: 20,002 steps in 87 minutes, no abort, a right export, and a longest gap of 18 s.

| Third quarter, and last | Memory, MB | Disk, MB | Open files |
| --- | --- | --- | --- |
| The largest coordinator's | 96.1, 96.3 | 104.6, 104.6 | 63, 62 |
| The archive | 25.0, 25.1 | 55.3, 53.4 | 172, 178 |
| The organiser's peer | 20.0, 20.1 | 12.9, 12.0 | 123, 122.5 |

The archive's older checkpoints, with an open file each, still grow with the logarithm of the run's age.

## Why a missed audit waits for a person

An archive that runs the script promises to export only what that has borne out. Let it be away while the run goes on.

1. To bear step *n* out, it needs every result since its last state. No shorter record will do, as an update can depend on every bit of each, and a summary would rest on whoever made it.
2. Volunteers' disks are finite. So for any bound some absence passes it, and either training stops or results go.
3. If training stops, one machine's absence halts hundreds, and for good if it never returns.
4. If results go, take two histories. In one the volunteers' next checkpoint is right. In the other they agreed on a wrong one. The receipts, the keys and the file's form are alike in both, so the archive can keep its promise only by exporting in neither.

So a person must say whether she trusts those volunteers. She can say so beforehand, by `--trust-step` with a step beyond the run's end, or by running no script in the archive. Training never waits.
A second reader found that the four steps hold. They prove that some absence needs her word, and not where the bound lies.
The trial misses 1,100 tiny steps, and the bound is 1,000. To raise that to what the ledger's receipts allow would pass the trial and end nothing, so it stays.

## The five trials, again

Single runs of real processes on emulated links, at a load of 80 to 220. The judge recomputed every average, and found none wrong.

| Trial | |
| --- | --- |
| The archive is lost, and a stage falls to two | It goes on, after 21 s and two aborted steps. |
| All coordinators reboot while half of a stage leaves | It goes on, with no abort, after a gap of 44 s. |
| Leaders lose power, all restart, all reboot, one is lost and a second restarts | It goes on, with all 28 volunteers and no abort. The last costs 22 s. |
| An invite that was given 30 s expires | The run goes on, and newcomers are refused, as was asked. `status` says so. With the default invite, all six get in. |
| An archive's script misses 1,100 steps | Training goes on, and exports wait. |

## Resizing, again

A pipeline with overlap, states, an archive and 8 trainers went from one coordinator to three, five and three, seven times. In six of those runs each change had a kill: of the leader or of one that joins or goes, at the command, at the first copy or removal, or at the first change of the voters.
No receipt was lost and no step aborted. The longest gap was 1.6 s without a kill, and 7.3 s with one. A coordinator that is shed exits with 1.
