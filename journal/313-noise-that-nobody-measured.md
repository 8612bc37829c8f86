# 313. Noise that nobody measured is no evidence

**Problem.** The conductor guessed two errors: [a dead member's](bugs/a-death-breaks-the-noise-bound.md), and [the groups' means'](bugs/noise-bound-with-several-groups.md). Steps committed at 2.6 and 247 times the bound.

Only the chosen options were built. The others were weighed by reading.

| For | Option | Verdict |
| --- | --- | --- |
| Parts | Owners tell each part's error | A dead member is mostly an owner too, so its own slice would go untold, and nearly every death would drop a safe member. |
| | The member tells it once all is coded | Chosen. A safe member has coded everything, so only a death before its next report leaves a gap. |
| Means | Always lossless | Every stage of several groups would send 32 bits for 7, and stored receipts would recompute differently. |
| | Owners tell their error | Chosen. Means already go lossless with the result, so no arithmetic changes. |

A dead member whose told error is too large [is still dropped](bugs/noise-drops-a-safe-member.md).
