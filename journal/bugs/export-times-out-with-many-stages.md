# `export` timed out with many stages on a slow link

**Fixed.** PROMISE

**Found by** a model testing archives from outside.

**How it showed.** With 8 stages and a round trip of 1 s, it said that no coordinator answers.

**Cause.** Two calls for each stage shared one limit of 16 s.

**Fix.** Each call has its own.

**Test.** `TestAModelOfManyStagesIsJudgedUnlessTheCoordinatorIsSilent`.

**Cost.** None.
