# 311. Members and disks are counted apart

**Problem.** A round dropped members so that it needed fewer disks, and timers let a small stage commit without its archive. With the new rule in the judge, 2 of the first 30 seeds of `states` failed.

**Rule.** A commit needs three synced disks, or else all that have room, and the archive's. Two members now get a witness too. An archive counts until its goodbye or revocation.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who remembers the archives? | The record of the rounds | Receipts: step 1 has none before it, and a lagging stage's would bring back an archive that has left. |
| Where does a stage wait? | Before its round begins, so no data is skipped | In the round, which has a hard end. An archive that fails in mid-round still costs that step. |
| An archive that nobody gives an old result? | Its copy of the new one counts | To wait: only further steps bring the checkpoint that mends it. |
| A slow download among three? | Awaited until the deadline, unless the archive has the result | To go on after 2 s, as the drop did. |
| Most members silent, and one disk? | Abort, unless the archive has the result | To commit: the leader may be on the small side of a cut. The old drops had prevented that by accident. |

**What it turned up.** The simulator's organiser accepted each step's checkpoint in one stage only, which stalled seed 401017890 once its course changed. A rehearsal's plan idles peers before any has shown a state, so a run without an archive is planned again at once.

**What it broke.** In `ties` 572000058, one of two members had bad memory. The other disputed four attempts and left, and the fifth committed a wrong average, with both as members. Such a step now aborts: `TestOneOfTwoDoesNotWinADisputeByOutlastingTheOther`.

**Cost.** A stage of one or two stops while its archive is away, and aborts every step if that cannot fetch a result within the deadline. Step times were not measured.
