# All capable owners, or few

**Problem.** Where a slow uplink sets the time, two fast machines could reduce the whole vector. Few owners mean fewer
connections, fewer deaths that matter, and no work for weak peers. [02](02-spending-slack.md) chose many, by a model.
This is the measurement. The swarms are those of [31](31-plan-or-credits.md).

The rivals are in commit `009eaa6`, as `TRIAL_OWNERS=few` and `all`.

- **Few:** the fastest owners that are predicted to lose under 5%, and at least two a group, so that each has an heir.
- **All:** everyone who can, in proportion to spare room.
- **Kept:** all but the slivers and those who need over a third of the round for their own vector, with shares as even
  as is safe.

| | Few | All | Kept |
| --- | --- | --- | --- |
| `volunteers-16` | 1.14 | 1.12 | **1.11** |
| half `mixed-64` | 1.31 | | **1.21** |
| small stage | 1.28 | **1.12** | 1.14 |
| `owner-dies`: rounds 1 and 2, s | 52.1, 57.7 | | **44.9, 49.4** |
| main stage: a plain round 1, s | 25.3 | 23.7 | **23.2** |
| then the largest owner dies at 10 s, in rounds 2 and 3, s | 35.2, 40.3 | 27.4, 24.2 | **23.4, 23.9** |
| owners in round 3, and the largest share | 4, 83% | 43, 8% | 43, 5% |

We expected few owners to win the plain rounds and lose the deaths. They lost both. The likely reason: a slow peer's
whole uplink then rides on one or two connections, so each stall of one idles it, and the owners run at the edge of
their estimates. And a death has the slowest uplink send much of its vector again.

"All" and the kept rule are level on plain rounds. The kept rule has the smaller largest share, so it stays.
