# The last step of a run, and an archive whose disk goes bad

## The problem

Trials from outside found that the archive kept its promises only while nothing ended and nothing broke.

- With the README's loop, 47 steps gave an export of step 35, with no warning. The documented remedy, two new trainers,
  rolled the stage back and left the export where it was.
- A flipped bit made `export` write an older step than `status` named. With both states damaged, a newcomer's fetch deleted
  them. A full disk was `healthy`.

Our own tests had passed because `LocalSwarm.export` waits for the step while the peers are still up. The new ones run the
README's loop in processes of its own, and export at once. On the old code all six failed: 11 steps gave step 6.

Two assumptions were false. One was that a peer's leaving concerns only the rounds. The other was that a damaged file can be
treated as a missing one. That holds for a volunteer, but the archive's copy is there for the day when it is the only one.

## The end of a run

Nothing tells a run that it has ended. The archive guessed it from a pause of two steps and a second, and the peers were gone
after 0.4 s. Only the chosen option was built.

| Option | Why not |
| --- | --- |
| A `finish()` call, or a last step in the run's settings | The README's loop has neither, and a run may end because its volunteers tire. |
| Save when the program exits | By then a script may have merged its adapters or loaded its best weights. All run the same script, so those states would outvote the true one. |
| The archive takes every step's state | Four vectors a step in place of 1.2, and the last fetch would still race the exit. |
| Every peer waits a fixed time | Too long for a volunteer who leaves in mid-run, and too short for 15 GB. |
| **A peer parts until the conductor lets it go** | Chosen. |

The keepers save every step as they apply it, so the final state is on three disks already. A peer that is told to stop now
drops out of the rounds, but its snapshots still vote and are served. The census lets it go once the archive has its newest
step, or two peers that stay have. In mid-run that is at once. At the end, the archive is told to take that state before all else.

The conductor must decide, not the peer: three that leave together would each see two others. For the same reason the order's
`stay` is true from the start, and only a census that has seen the peer part turns it off.

The remedy had failed since only a committed step was saved, and a rollback is an abort. Now any trainer that replays its way to
the stage's last step saves it, unless somebody offers it already. That one rule also covers a run whose last step aborts, and
one whose last step had a single member beside a late one. It is the old rule with a condition taken out.

`export` asks the ledger, with the key in the archive's folder. A note that the archive kept would be stale just when it matters,
which is when the archive was down.

## Damage

Damage is found at a start, when a chunk is served, and now by scrubbing. All three end in one act: the file is moved to
`set-aside/damaged`, and the archive lacks it. No code mends it, since an archive that lacks something fetches it anyway.
Fetching only the bad chunks would save bytes, but would write into what may be the last copy.

That folder is also the record. `status` and `export` both go by it, so a warning outlasts a restart, and ends when a person
has cleared the files. The scrub opens each file by its name and drops it from the page cache, or it would check memory.

A full disk was silent since the member takes a failed write for a lost chunk, and asks again. The archive's files now report it.

## What failed

The simulator's `archive` story now rots the archive's files, and ends with everybody leaving.

- **A lone member could not vouch for its last state**, in 10 of the first 97 stories. The dead keep their seats for 30 s, so
  the vote waited for a second replica. Its next hand-in would have been believed, so now its word is taken if nobody else answers.
- My first rule for that counted the stage as one replica. A peer that had moved away overruled it (`archive` 405). The rule
  now names the one snapshot, and holds after an aborted step too (1102826).
- **An archive that restarted on a full disk deleted its sound states**, as it could not sync them again (272, 380). Reading
  the daemon had shown the same bug there.
- **The archive kept a wrong state** (10347, 802233). A stage's only peer skipped a step in a replay, saved after an aborted step
  by the new rule, and vouched for itself. For the first I let the judge look through aborted steps. The second showed that the
  system was at fault, so the judge has its old rule back: after an abort, a lone word counts only if somebody parts or is stuck.
- **A stage rolled back past results that the archive had** (10984). Damage had left a gap before them, so nobody asked it.
  A stuck fetch now asks every archive.
- **The last state was out of reach.** The one keeper that could be dialled had rounded differently (10725), so a parting peer
  now needs only to be in the majority. Or no keeper could be dialled (901496), so a parting peer dials the archive.
- My first fault for the archive's disk lasted no time, and so never struck. The ordinary bad disk hid that.
- The judge first wanted the last step of a stage that had no peers, and had not taken it (195, 206, 20906).

## What was measured

`swarmweave lab sim --story archive --seed 1200000 --seeds 3000` had not been run before. Every story that reached its end had the
last step in the archive, and 2,998 passed. In 1200864 a joiner misses a step, as below. In 1202615 a step goes by wrong weights,
though a peer that was then wiped had shown the true ones. The simulator catches both bugs that were planted here, and
`scripts/checks/audit/run archive` held twice. How long parting takes with a large state, or over slow links, has not been measured.

## What is left

- `internal/checkpoint` grew, by about 150 lines of 2,644. Parting replaces nothing: peers that stay up after their trainers
  have ended still need the archive to notice the rest.
- With every state damaged and no peer left, the archive counts as one that has none, and so lets a stage go back to its first
  weights. `status` shows both the damage and the countdown. Stop the archive to prevent that.
- After a wipe-out, a stage's one current replica has nothing vouched for while a dead peer still counts as a witness. If the
  archive has also lost a result, a joiner has no other way in, and misses steps until then (700086, 701375, 701401). I first
  blamed the choice of snapshot to offer, and changing that mended none of the three.
- Nothing puts two damaged copies together, or finds a single flipped bit.
- A trainer that skips its very last step, as that step's only member, is believed.
