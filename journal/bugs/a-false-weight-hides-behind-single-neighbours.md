# A false weight raised no alarm where most members had one neighbour

**Fixed.** PROMISE

**Found by** a model that ran `bad-volunteers-16` ten times beside other load. In five, the peer that claims fifty times its weight spoilt four or five steps and not three, and was suspended only in step 25 to 28 of 30. One more missed alarm would have failed the suite.

**Cause.** What a microbatch weighs was the median of the members' weights over their neighbours' counts. So that no one witness could make microbatches up, the largest count was cut to the second largest plus one. But microbatches keep to a few ways, so a member often has one neighbour, and then counted as having done one. In one step a microbatch was so taken to weigh 11 and not 1, and four times that is allowed. Some of the extra steps have another cause, which is meant: nobody is suspended while one neighbour could have caused most of its alarms.

**Fix.** Each hand-in names its microbatches, and the median goes by those. A witness has no say in it, and a member has one voice. A member's own weight is still held against its neighbours' counts.

**Test.** `TestAFalseWeightShowsThoughEachMemberHasOneNeighbour`.

**Cost.** None.
