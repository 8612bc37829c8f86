# Running it for months: the roster, retiring, and what trying the guide found

## The roster

Every enrolment added a line, and none was ever removed. At 1% a minute, 10,000 volunteers add 144,000 a day, and a
coordinator copies the whole store at each restart.

A peer is admitted by its certificate, not by its line. The line only makes enrolling repeatable, and lets `revoke`
find a name and an invite. So the options were:

- **Delete a line when its peer leaves.** Then the peer that an organiser most wants to revoke, one that did harm and
  left, is the one that cannot be found.
- **Note when each was last seen.** That is a heartbeat in etcd, which the design forbids.
- **Keep the latest 50,000, and whoever is in the newest plan** (kept). It needs no new record: etcd knows in which
  order keys were made. Any ID can now be revoked, in the roster or not, since certificates do not expire.

Revocations and invites' counts still grow, but only by one for each command that an organiser types. The pruning is
tested with 12 lines and a limit of 3; no run has been long enough to reach 50,000.

## Retiring

A dead coordinator kept its vote for ever, so each replacement made the majority harder to reach. `retire` uses the
path by which a restarting member is removed and added, without the adding.

- A running coordinator that loses its vote joins again at once, as it should after any accident. I thought of a stored
  list of retired addresses, but whoever has the run's key can take another address. So `retire` refuses one that answers.
- It keeps more than half of what the run was made for. With fewer, the rest would take themselves for
  [a run that has yet to form](23-the-lone-founder.md).
- A folder's list of coordinators only ever grew, so invites would have named the dead. It now follows the members, and
  forgets one after two looks: a restarting member is absent for a moment.

## Trying the guide

The figures are [below](#what-was-tried). Two things were not as I had written them.

- **An old token stranded a coordinator.** After the restore, two came back in 2 s and the third never did. Its disk
  was empty, and its token was the first one, which named only the founder, which had been retired. It had survived an
  empty disk four minutes earlier, while the founder lived. Its log said to check `--join`, and a fresh token mended it in
  0.5 s. The guide now says to renew the token whenever the coordinators change. The invite from `init` has the same flaw.
- **For a second after a restart, `status` calls that very coordinator missing**: it shows the leader's view. So the guide
  waits on `/readyz`.

My first rolling upgrade passed with no load at all: the trainers had been started with a wrong path. I saw it only
because the backup had no receipts, and ran it again.

## What was tried

Installing, upgrading, replacing a coordinator and restoring, with a build before checkpoints, on four Debian 12 virtual machines. The archive and the way back have trials of their own. Eight real peers averaged 4 MB about once a
second throughout, and a round took 0.67 s. All got the same bytes for each of the 330 steps before the restore.

| Step | Ready again after | What the trainers saw |
| --- | --- | --- |
| Back one build and forward again: six restarts, each of the leader | 0.5 to 0.7 s | no round over 1 s, nobody dropped |
| Four peers upgraded | | each missed one round |
| The leader killed, and restarted by systemd | 2.7 s | one round of 2.2 s |
| The leader stopped, and started on an empty disk | 0.7 s | no round over 1 s |
| One replaced under a new address, and the old one retired | 0.6 s | the same |
| All three erased at step 330, and restored from step 89 | 2.4 s | stalled until the peers restarted; then step 90 |

The machines did not boot with systemd. A real systemd 252, with its journal, ran as process 1 of a namespace on each,
with this unit and empty targets. So starting at boot, and waiting for the network, were not tried, and the machines
capped the unit's limit on open files at 20,000. The two builds spoke the same protocol version, the ledger was small,
and the trainers had no weights to go back to.
