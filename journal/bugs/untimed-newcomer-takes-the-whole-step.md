# A peer of unknown speed was dealt a whole step

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

**How it showed.** A peer that joined the first stage without a `trial` was dealt all that could be under way, and the step lost those microbatches.

**Cause.** Without a timing its station reported the rate of its link. So did one that had had no task for many steps, as its time is halved in each.

**Fix.** A load now says when its rate is only a guess. Such a peer has two microbatches waiting at most, and the dealer takes it to be of the usual speed. Its first task replaces the guess.

**Test.** `TestAPeerOfUnknownSpeedIsNotDealtTheWholeStep`.

**Cost.** Such a peer may wait for one report or note, a quarter of a second, before it gets more.

**Attacked** by somebody else: in a third of [2,500 random swarms](slow-step-is-cut-short.md), no peer had been timed.
