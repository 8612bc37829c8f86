# The long runs after the fixes

All ran on one machine of 32 cores, at loads of 60 to 275. **The sweeps were cut short: `scripts/sweep` has 90,000 seeds, and no build has had more than 23,920.**

## The simulator

| Build | Seeds from | `states` | `ties` | `all` | Failed |
| --- | --- | --- | --- | --- | --- |
| 02f2ece3 | 8150000000 to 8155000000 | 4,915 | 6,484 | 12,521, of which 9,914 are `averaging`; none of `fickle` or of `attrition` with a target | 4 |
| 49ac76fd | 8157000000 to 8159000000 | 2,475 | 2,450 | 4,286 | 4 |

| Seed | What | State |
| --- | --- | --- |
| `averaging` 8152003997 | Parts were sent again. | [The judge was wrong.](bug-judge-blames-a-takeover-for-new-slices.md) |
| `averaging` 8155002204 `--target --large` | A member that had uploaded all was dropped, after new slices. | Fixed |
| `archive` 8154001965 | A joiner never got in. | [Fixed](bug-a-replay-asks-only-the-dead.md) |
| `ring` 8155004296 | A rollback went too far. | [Fixed](bug-a-moved-peers-results-are-not-found.md) |
| `lies` 8157000224 | The archive deleted its last true state. | [Fixed](bug-a-successor-displaces-the-last-true-state.md) |
| `lies` 8157100964 `--target --heavy` | The same, but the forger had given it that state too, after the honest key's had rotted. | **Still fails.** [Only one honest member saved.](bug-lying-member-feeds-joiners.md) |
| `beginning` 8157200401 `--heavy` | A returner loaded a lone replica's wrong state. Its own first weights had given way, which the judge overlooks. | **Still fails.** [A large state is not recomputed from the start.](bug-lone-replica-is-believed.md) |
| `attrition` 8159002506 `--target` | A member whose uplink fell to a fifteenth was dropped at the deadline, amid two deaths. | **Still fails.** [Sound peers are dropped.](bug-sound-peers-are-dropped.md) |

The last three fail on 02f2ece3 too.

## The review's proofs

On 02f2ece3, 89 of the 99 proofs of the bugs of 394f3b0 passed as written. One shows [a bug that is open](bug-missed-commit-is-lost.md). The other nine were run once more, and passed:

- Four whose trainers send no sketch with `pipeline`, which is now refused, once they sent one.
- Three that expect what a fix has changed: [pruned receipts](bug-aborts-outlive-receipts.md), [a false save that is accepted](bug-unsketched-save-poisons-archive.md), and a `backup` that succeeds without weights.
- One whose test has the name of one of ours, once renamed, and one whose random port had been in use, unchanged.

## Others

On 49ac76fd, each of the 25 fuzzers ran for 20 s on two cores, which is far less than the five minutes that it should have. None found a failing input.
`FuzzDecode` was reported as failed, with only "context deadline exceeded" as its time ran out. It then passed 3,000,000 inputs with no time limit.
On 1e446283, `scripts/demo` passed in a fresh clone: 1.93 times the floor with equal slices, and 1.08 with weighted ones.
