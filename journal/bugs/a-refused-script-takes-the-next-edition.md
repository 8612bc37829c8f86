# A refused script took the next published edition

**Fixed.** WRONG

**Found by** a model testing editions from outside. It came with [the fix for own scripts](own-scripts-wait-for-ever-after-a-publish.md), and was never released.

**How it showed.** Code was published while its runners were off. A stranger's own script gave the edition its settings, and trained the model. Also, the vote of a runner that had left held up own scripts with the very same settings.

**Cause.** With no member seated, all who were seated passed for the members. And any runner's vote counted against own scripts.

**Fix.** Own scripts need over half of the last commit's members, seated or not. Only a runner that differs stops them.

**Test.** `TestOwnScriptsNeedMostOfThoseWhoTrainedWhoeverIsSeated`.

**Cost.** If most members are gone, own scripts wait for `set --recipe-from`. Before a stage's first commit, those who are seated still decide.
