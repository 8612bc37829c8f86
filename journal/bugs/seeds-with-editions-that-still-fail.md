# Some of the simulator's seeds with editions still fail

**Open.** HANG

**Found by** the simulator with `--heavy --ahead --editions`, in 6 of 150 seeds of `ties`, `states` and `disks`. None has been shown on real processes.

| Seed | How it shows | Cause |
| --- | --- | --- |
| `disks` 7138 | A halt never ends. | A stage has only one newcomer, who is not believed alone. That is [the rule's cost](../360-an-edition-begins-at-its-halt.md), and the simulator's organiser never calls an edition off. |
| `ties` 7074, `disks` 610012844 | The same. | No team is drawn. Not traced further. |
| `disks` 7012 | An edition began a step after its checkpoint. Now a gradient of another state is counted, which is not traced. | With every peer gone, it begins without a halt. They returned before its plan was stored. |
| `ties` 7004 | A lone member's checkpoint passes for computed twice. | [A late save of the first computation](a-late-save-passes-for-a-second-computation.md). |
| `ties` 7064 | A lone member's checkpoint is settled too early, by the judge. | Not traced. |
| `states` 7084, 7126 | The archive offers only an old export after the run's end. | Not traced. |

**Test.** Only 7004 has a marked one.
