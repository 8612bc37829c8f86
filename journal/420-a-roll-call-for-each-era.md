# A roll call for each era

**Problem.** A lone coordinator needed evidence for its disk. Three [needed only a young one](bugs/three-trust-a-young-disk.md), and one that had never stopped needed nothing.

**The rule.** While a majority runs on, raft trusts no disk: that is an era. A member that resumes from compared logs raises raft's term to the next multiple of 2^20, which begins the next.
Every read and write of a coordinator's fails once its era is over, and it then serves afresh, with a roll call. The roll needs one of:

- **The memory of every coordinator's machine.** Each notes what it seals, before a peer gets it. One whose notes the ledger bears out says so in the ledger, for this era.
- **Over half of each stage's voters.**
- **The organiser's word**, given to any coordinator.

Age now only takes evidence away: after a minute off, another machine may have had the address, so memory no longer counts.
A ledger in which no term has begun since `restore` or `--force` counts as remembered, as that command was the word.

## Options

Only the last was built.

| Way | Why, or why not |
| --- | --- |
| A roll call for each term | Every takeover would take a second more, and ten with a peer gone. |
| Those that resume write a doubt into the ledger | The third can be elected, and decide, before that write. The term arrives with its first entry. |
| The memory of a majority | A follower seals no receipt. So the leader's machine can reboot on an image, a second disk go back, and two memories know nothing. |
| No memory, and always the voters | The simplest. But a stage of two would need the organiser whenever a coordinator's process restarts and one volunteer has left. |
| **Eras, and every memory** | Chosen. |

## What no rule can do

Take a run in which some coordinators confirm a step, tell one peer, and then lose that from their disks and memories. Take another in which they stop just before. While that peer is away, all else is the same in both.
So a rule either goes on in both, or waits in both for every peer that could ever have been told, which includes those that joined after the image and that nobody knows. This one proof covers [a lone image](bugs/lone-old-disk-carries-on.md), [a log's lost end](bugs/a-lone-log-loses-its-end.md), [two images of three](bugs/two-bad-disks.md) and [the organiser's word](bugs/a-forced-old-disk-loses-receipts.md).

Memory speaks only for the addresses that the ledger lists, and for what was sealed on that machine.

## Cost

One write at each start, two fields in the ledger's `credence`, and a file in `/dev/shm` for each of several coordinators. The first start after the upgrade has no such file, and needs the voters.
