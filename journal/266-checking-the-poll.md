# Checking the poll, and the last audits

## The poll

[The poll](232-published-codes-settings.md) was tried with real processes: `poll` and `poll-pipeline`. Two members speak first, with rates of 1,000 and 0.25. Then nobody dies, or the leader, those two, or all.
On dac5d72f both were refused in each of eight changes. Later the draw put both in a stage of four. Two of four is no majority, so the stage waited, as documented, though the other stage had already refused them.

## Every audit

| Build | Load on 32 cores | Swarms | Failed |
| --- | --- | --- | --- |
| b9182354 | about 60 | all | 5, below |
| dac5d72f | about 50 | 4 | `published-overlap`, `poll` |
| 8a2822cb | over 300 | all, with 7,874 commits | 23: 115 late rounds, at least 15 past the hard end (17.5 s for 14), six other waits, one abort, `spares`, `poll-pipeline` |
| 285c16bf | under 40 | 15, with 1,335 commits | none |
| The last | | | See [the manual](../docs/audit.md) |

Thirteen of those 15 had failed on time under the load of 300, which points to starvation. Their failure stands.

| Swarm | Finding |
| --- | --- |
| `owners` | One of three false means committed. Its owner, an altered program, had a small slice. By reading: a silent member has each owner's worst chunk left out of the sums. |
| `editions-archive` | A peer lifts a refusal once another edition is coming. A refused trainer that carried on was told `dropped`, and its save was taken. Nothing of it counted or was loaded. |
| `published-overlap` | An edition began two steps late after a blackout. With a replica asleep, others began on an unsettled checkpoint. |
| `spares` | Two fast peers restarted beside a lone member on 1 Mbit/s, and replayed results for 8 minutes without catching up. |
| `slow-joiners` | A round without faults took 9.0 s, for a deadline of 6. |
| `poll` | A peer that returns after a refusal is a newcomer again. Its weight of 16.2 was cut to 14, which the judge does not expect. |

## Storms, on 8a2822cb

| Mode | Minutes | Faults | Commits | Over the deadline and 2 s |
| --- | --- | --- | --- | --- |
| `state` | 13.3 | 249 | 397 | 3 |
| `state-target` | 13.4 | 295 | 445 | 4 |
| `state-alone` | 13.3 | 251 | 375 | 5 |
| `pipeline` | 4.5 | 34 | 340 | 1 |
| `pipeline-target` | 13.5 | 196 | 974 | 2 |
| `plain` | 13.5 | 263 | 431 | 0 |
| `state`, unattended | 13.5 | 54 | 730 | 0 |
| `pipeline`, unattended | 13.9 | 61 | 1,248 | 0 |

Nothing was wrong or lost. Three other kinds of alarm were set aside. The judge objects to owners behind NAT, which are now allowed, so that rule told nothing.
It objects to the errors that a coordinator logs on a full disk. And `pipeline` ended early, as its harness waited for a peer that rested.

## Judges that were read

dffdfcea, b9182354 and a44972db still demand what is promised. So does d8dc3af6, but it is looser than before: work beyond 20 microbatches in any stage excuses every stage.
The trial of `spares` is also looser since 2f5bfe7a, as its second reader found: a joiner may now be told a deadline, as promised, in place of getting in.
