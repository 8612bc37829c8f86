# A run's last step got no checkpoint, or got it late, though it could be made

**Fixed.** PROMISE

**Found by** the simulator, in two seeds. Neither lost a result.

| Seed | Cause | Fix |
| --- | --- | --- |
| `states --heavy --target` 801017854 | Three had saved the last step, one of them wrongly. A sound one was moved, and had used its one try on the wrong one. So no team was left, and the other sound one was let go. | A moved member's save is tried against both others, as a leaver's is. |
| `custody --heavy` 801008069 | All members were killed. A newcomer came at once, so the stage did not count as deserted, and a large state waited 30 s for a rest. | A stage rests once nobody who made its last step answers. |

**Tests.** `TestAMovedMembersSaveIsTriedAgainstBothOtherSavers`, `TestAStageWithOnlyANewcomerGetsItsLastCheckpointAtOnce`.

**Cost.** One more checkpoint when newcomers take a stage over.
