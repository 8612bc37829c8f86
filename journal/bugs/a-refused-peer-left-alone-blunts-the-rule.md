# A refused peer that has been alone counts beside the sound majority

**Fixed.** WRONG

**Found by** a model testing plain averages from outside.

**How it showed.** One peer of three is 1e8 times too large, and is left out. The others stop politely, and start again 20 steps later. It then counted beside them for good.

**Cause.** Each of its lone commits doubled the usual scale, which never falls.

**Fix.** A lone member that is absurd beside the usual scale does not raise it. Its own steps still commit, as a stage's only member may change its loss.

**Test.** `TestItTakesTwoToMakeAnAbsurdScaleUsual`.

**Cost.** After a true rise of over 1,000 times, the scale follows only from the first step with two members, and until it has, [a sound member can be refused](a-lone-members-true-scale-stays-absurd.md).
