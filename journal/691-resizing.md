# Resizing a live run

**Problem.** A run of one gained coordinators only by a stop, a backup and a restore. [That was on purpose](23-the-lone-founder.md): a disk from before the others joined cannot know of them. A run of three took more, but still counted as one of three, and a coordinator that was retired joined again when it was started.

**The rule.** `resize` writes one record, the *council*: how many have voted together, how many are wanted, and who must stay out. Whoever leads makes the next change that it calls for, so a kill anywhere costs only time.

- **From one.** The coordinator opens its ledger again under a new cluster ID, so that its older disks can talk raft to nobody. It needs no roll call, as the process has just held one. It serves alone while the others copy, and gives two votes at once.
- **To fewer.** The number needed to serve falls first. A vote is taken only if most of those that stay are up, and a leader that must go hands over first. One that is shed asks who leads, finds itself uncounted, is refused, and ends.
- **An old disk** of the lone coordinator stops as soon as one of the others calls it, and then copies theirs. If none does, it is [a lone image](541-the-archive-is-a-witness.md): it waits for its roll call, and the first peer that has seen more stops it.

## Options

Only the chosen ones were built.

| Question | Option | Why, or why not |
| --- | --- | --- |
| From one | A restore in place, which serves once all three have joined | The run stands while 540 MB are copied twice: 43 s each at 100 Mbit/s, and for good if a joiner is mistyped. |
| | Keep the cluster ID | An old disk has the same identity, and [votes with amnesia](06-the-ledger.md#the-founder-that-was-taken-for-its-later-self). |
| | Raise the generation, as a restore does | It does not fence a disk from while the others were copying, which needs the running check anyway. |
| | **A new ID, and serve on** | Chosen. |
| The first vote | To the first that catches up | Two voters stand still if either stops, for as long as the third takes to install. |
| | **To two at once** | That state lasts one round trip. etcd offers no joint change. |

## Measured

The real binary on an emulated network of three continents: a pipeline with overlap, 8 trainers with states, an archive, and steps of 0.85 s, on a machine at a load of 40 to 90.
Each run goes from one to three, five and three, sheds its leader and its founder, and enrols a newcomer with the first invite. An independent judge recomputed every average. Each kill is SIGKILL at a line of the log, with a start 1 s later.

| Killed | Commits | Wrong, lost or aborted | Longest gap, s |
| --- | --- | --- | --- |
| Nobody | 228 | 0 | 3.4 |
| The leader: after each command that adds, at each first copy and at each last vote; and one that stays, at the first removal | 238 | 0 | 10.5 |
| The lone one as it reopens, a follower after the command, each joiner at its copy or its vote, and one that goes | 250 | 0 | 5.1 |

Each row is one run, before the new step was wired in. The 10.5 s is a kill between the two votes. All peers ended with just the three addresses. The lone coordinator's first disk was then started at its old address, and decided nothing.

**A wrong guess.** I took the reopening for cheap. With a full ledger of 502 MB it took 18.8 s, as it copied the file and verified it eight times. It now links the file and verifies it twice, in 3.3 s. Those are single runs at a load of 60 to 90, where a plain restart took 6.0 and 9.6 s.
