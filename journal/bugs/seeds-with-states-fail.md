# Some seeds with states still fail

**Open.** PROMISE

**How it shows.** 22 of 53,394 fresh seeds fail, and 24 of 10,290 with overlap or editions. [Each is listed, with its cause where that is known](../245-fifty-thousand-seeds.md#the-other-46).

**To try.** Keep a deferred save across an aborted step. Count a drawn key's copy only once it has heard that it is to keep it. Pause a stage whose two replicas disagree and cannot replay.

**Test.** `TestFreshSeedsWithStatesPass` is expected to fail.
