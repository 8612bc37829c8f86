# The long runs after the fixes

All ran on one machine of 32 cores, at loads of 60 to 380. **The sweeps were cut short: `scripts/checks/sweep` has 90,000 seeds, and no build has had more than 79,500.** Its `states` and `ties` were run whole, on ddc51bf8.

## The simulator

| Build | Seeds from | `states` | `ties` | `all` | Failed |
| --- | --- | --- | --- | --- | --- |
| 02f2ece3 | 8150000000 to 8155000000 | 4,915 | 6,484 | 12,521, of which 9,914 are `averaging`; none of `fickle` or of `attrition` with a target | 4 |
| 49ac76fd | 8157000000 to 8159000000 | 2,475 | 2,450 | 4,286 | 4 |
| ddc51bf8 | 8160000000 | 20,000 | 20,000 | 39,500 | 11 |

| Seed | What | State |
| --- | --- | --- |
| `averaging` 8152003997 | Parts were sent again. | [The judge was wrong.](bugs/judge-blames-a-takeover-for-new-slices.md) |
| `averaging` 8155002204 `--target --large` | A member that had uploaded all was dropped, after new slices. | [Fixed](bugs/stale-results-hold-up-a-members-parts.md) |
| `archive` 8154001965 | A joiner never got in. | [Fixed](bugs/a-replay-asks-only-the-dead.md) |
| `ring` 8155004296 | A rollback went too far. | [Fixed](bugs/a-moved-peers-results-are-not-found.md) |
| `lies` 8157000224 | The archive deleted its last true state. | [Fixed](bugs/a-successor-displaces-the-last-true-state.md) |
| `lies` 8157100964 `--target --heavy` | The same, but the forger had given it that state too, after the honest key's had rotted. | **Still fails.** [Only one honest member saved.](bugs/lying-member-feeds-joiners.md) |
| `beginning` 8157200401 `--heavy` | A returner loaded a lone replica's wrong state. Its own first weights had given way, which the judge overlooks. | **Still fails.** [A large state is not recomputed from the start.](bugs/lone-replica-is-believed.md) |
| `attrition` 8159002506 `--target` | A member whose uplink fell to a fifteenth was dropped at the deadline, amid two deaths. | **Still fails.** [Sound peers are dropped.](bugs/sound-peers-are-dropped.md) |
| `lies` 8160004212 | A drifted replica loaded a forged state, though two keys had saved a later step alike. | **Still fails.** [A lying member feeds joiners.](bugs/lying-member-feeds-joiners.md) |
| `disks` 8160013764 `--target` | The run ended, and the archive had a stage's last state only as unvouched. | **Still fails.** [An heir's state is held back.](bugs/an-heirs-state-is-held-back.md) |
| `lies` 8160019432 `--target --heavy` | The forger came back with a new key, and the archive took its bytes for two keys'. | **Still fails.** [Two keys can pass off any state.](bugs/lying-member-feeds-joiners.md) |
| `ties` 8160026852 | A peer that lacked a lost result fetched 70 states, and loaded none. Not fully traced. | **Still fails.** [A returner loads no state.](bugs/a-returner-fetches-states-and-loads-none.md) |
| `ties` 8160028377 | An owner that was refused for NaNs handed in again, and still owned. | [Fixed since.](bugs/a-refused-owner-hands-in-again.md) |
| `beginning` 8160034962 and 8160036607 | A returner whose first weights had given way was offered those, and loaded a lone replica's wrong state. | **Still fail.** [A returner is offered its own false start.](bugs/a-returner-is-offered-its-own-false-start.md) |
| `archive` 8160038017 and 8160039313 | A second newcomer to a wiped stage fetched its state, did not load it in time, and missed a step. | **Still fail.** [A newcomer waits for a dead lone replica.](bugs/a-newcomer-waits-for-a-dead-lone-replica.md) |
| `beginning` 8160072022 | A peer gave up the true first weights for a lone replica's state. Not traced. | **Still fails.** By its message it is [the same false start](bugs/a-returner-is-offered-its-own-false-start.md). |
| `guests` 8160074739 | A sound member was dropped for its download. Not traced. | **Still fails.** [Sound peers are dropped.](bugs/sound-peers-are-dropped.md) |

Each seed that still fails has a test that is marked as expected to fail. The three of 49ac76fd fail on 02f2ece3 too.

### After the last fixes

19,600 fresh seeds from 9410000000: 13,231 on 068026cf, and 6,369 on 5b410746. They cover every story but `gigabytes`, though only 51 are `rough`, 68 `attrition` and 8 `fickle`.
Half had a target, and half of those with states had large ones. Five failed. Each fails in the same way on e481bf75, before those fixes. The first has since been fixed, and the others have marked tests.

| Seed | What |
| --- | --- |
| `disks` 9410566015 | [A second rollback went too far.](bugs/a-second-rollback-goes-too-far.md) |
| `hangs` 9410254011 | [Microbatches went on for over 30 s.](bugs/a-second-hang-is-waited-for-longer.md) |
| `hangs` 9410492005 `--target` | [A moved peer missed a third step.](bugs/sound-peers-are-dropped.md) |
| `beginning` 9410374027 `--target` | [A member was dropped after four hiccups in one round.](bugs/sound-peers-are-dropped.md) |
| `rough` 9410491001 `--target` | [A round took two floors.](bugs/a-rough-line-gets-its-result-late.md) |

## Rough soaks

`lab soak --rough --peers 32 --minutes 30` on ddc51bf8, three side by side, on a machine that was 80% busy. The deadline is 10 s.
A peer is *omitted* if the judge holds that it could have made the deadline, and the receipt lacks it.

| Seed | Rounds | Aborted | Omitted | Violations |
| --- | --- | --- | --- | --- |
| 9 | 265 | 0 | 4 | none |
| 7 | 271 | 0 | 2 | none |
| 40213 | 279 | 0 | 2 | **One:** a hand-in after 23.2 s was counted, as all coordinators had restarted. [The judge was wrong](bugs/judge-forgets-the-roll-call.md), and now passes the same history. |

No round aborted, and every average was right. **The aim that nobody is omitted is not met:** one peer was, in 8 of 815 rounds. [That bug is open](bugs/sound-peers-are-dropped.md), and none of these was mended.

| Seed and round | What the logs show |
| --- | --- |
| 9: 148, 194. 7: 201, 202. 40213: 174 | A cable line was dropped as too slow, beside its household's upload. Three of the drops name a rate: 0.7 to 1.2 Mbit/s, where 1.6 was needed. |
| 9: 215 | A cable line with no fault was dropped at 10.8 s, 2 s after another member's drop and new slices. Not traced. |
| 9: 241 | The largest owner, on fibre and with no fault, was relieved of its slices at 8.4 s and dropped at 11.4 s. The machine was 95% busy just before. Not traced. |
| 40213: 173 | A peer that came back on an old disk took 26 s to get a state, and said that it waited for other savers to answer. One of them had been cut off for 4 s. Not traced further. |

## The review's proofs

On 02f2ece3, 89 of the 99 proofs of the bugs of 394f3b0 passed as written. One shows [a bug that is open](bugs/missed-commit-is-lost.md). The other nine were run once more, and passed:

- Four whose trainers send no sketch with `pipeline`, which is now refused, once they sent one.
- Three that expect what a fix has changed: [pruned receipts](bugs/aborts-outlive-receipts.md), [a false save that is accepted](bugs/unsketched-save-poisons-archive.md), and a `backup` that succeeds without weights.
- One whose test has the name of one of ours, once renamed, and one whose random port had been in use, unchanged.

On 3614ee12, 89 of the 99 passed as written, eight failed and two could not run.

- Eight of those ten are the ones above, less that of the port. All eight passed with the same changes, the `backup` with `--best-effort`.
- **That of [a large stage's first receipt](bugs/large-stage-nil-receipt.md) failed**, at a load of about 380. The coordinator did not crash, but had placed only 218 of the 257 peers that the proof waits for. On 1565517b, at a load of about 25, it passed in its one run.
- That of [asking again](bugs/ask-again-never-dials.md) passed one case and skipped the other, in which the holder came back to its old stage. On 1565517b it passed.

The proof of the open bug passed this time: its member asked after 112 steps, and got the result. The bug is still open.

## Others

On e481bf75, each of the 25 fuzzers ran for five minutes on one core. None found a failing input, and 24 passed.
`FuzzParse` of `lab/wan/frame` was reported as failed, with only Go's own "context deadline exceeded" at the five minutes, after 10 million inputs.
The slow ones tried little: `FuzzLies` 38 inputs, of which 32 were its seeds, `FuzzCalls` 1,846 and `FuzzHear` 7,646.
Before that, on 49ac76fd, each had run for 20 s on two cores. `FuzzDecode` ended in the same way then, and went on to pass 3,000,000 inputs with no time limit.

On 1e446283, `scripts/demo` passed in a fresh clone: 1.93 times the floor with equal slices, and 1.08 with weighted ones.
It passed on 3614ee12 too, with 2.96 and 2.24, on a machine so busy that it said that those times mean nothing.
