# 350. A second for the archive

**Problem.** An archive that errs twice alike, where no sketch shows it, [made the model](bugs/an-archives-unsketched-error-is-unseen.md). [Entry 325](325-nobody-wins.md) had declined a comparison for its download, and as one key could block the archive.

| Option | Why not |
| --- | --- |
| Let two volunteers write every checkpoint, and the archive audit it | The model's bytes would be a volunteer's. Not built. |
| The same for every fourth | The three between are exported unchecked, and so may the last be. Not built. |
| A member takes the place of the archive's second computation | A liar could then pass the archive's mishap. Not built. |
| **Two members compare the archive's file, and one must agree** | Taken. Custodians are asked first, as they download it anyway. |

A member with the same digest seconds it at no cost. Members that have failed since the last checkpoint are not asked, so mute ones delay the archive's file, but cannot keep it out.
One member alone is not heard: a lone forger beside a sound archive sends the same bytes as a sound member beside a faulty one, and the archive is there to overrule the first.

On 100 seeds from 590000000, each in `states`, `archive`, `lies` and `custody`, the archive made 1,656 files with and without the rule. Disagreements went from 107 to 122, and its objections stayed at 1. The same five seeds fail either way.
The wait was not timed with a large state, nor was the rule tried between a CPU and GPUs.
