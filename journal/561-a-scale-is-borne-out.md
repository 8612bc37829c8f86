# A scale is borne out by three

## The problem

A norm is absurd at 1,000 times its stage's scale, which never falls. One founder set that scale. If it was broken, [it counted for good](bugs/a-lone-first-step-blunts-the-absurd-rule.md).
If its first gradient was tiny, [its sound ones stayed absurd](bugs/a-lone-members-true-scale-stays-absurd.md).

## Options

| Option | |
| --- | --- |
| The first majority sets it anew, in a run's first four steps | That was the rule. It misses a later majority. |
| The same at any step, with one bit for "borne out" | No. An honest founder that has learnt most samples by heart was found absurd in up to 22 draws of 100, when it met an unlearnt one. |
| A lone member may double a provisional scale | No, on paper. In a run of two, the broken one would become usual whenever the other was away. |
| **In place of the bit, the least that the founders have lately had** | Chosen. It falls at once, and at most doubles in a step. |

A broken founder's norms are all large, and one that has learnt by heart has tiny ones among them. So a majority sets the scale anew only if even that least is absurd beside its median.
Two members that agree raise the scale to it at once, which ends the second bug, while one wild step of two only doubles it. Once three members are within 1,000 times of it, the field goes, and the scale stands.

A stored receipt lacks the field, so its scale stands too. The choice was tested on histories of norms, and the draws were not repeated.
