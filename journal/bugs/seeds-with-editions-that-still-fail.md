# Some of the simulator's seeds with editions still fail

**Open.** HANG

**Found by** the simulator with `--editions`. None has been shown on real processes. [The first ones that were found](../380-evidence-at-a-runs-end.md) pass.

| Seed | How it shows | Cause |
| --- | --- | --- |
| `states --heavy --target` 706001131 | A halt never ends. | A lone member has twice differed from the archive. Once it is sound again, no step tells it to replay. |
| `disks --heavy` 711001690 | The same. | Of two newcomers, one has a wrong save, and no step tells it to replay. |
| `ties --heavy --ahead` 705001682 | An edition begins with step 2, without a checkpoint. | No receipt has a save or a sketch yet, and a new leader hears nobody, so it takes the run for one without states. |

A halt that lasts two minutes shows as `stalled`, and the organiser can call the edition off.

**To try.** Have a replica replay once any save of its own is unlike the next receipt's sketch.

**Test.** `TestAHaltEndsOnceAMemberThatDifferedFromTheArchiveIsSoundAgain` is expected to fail.
