# A microbatch can be dealt a third time

**Open.** PROMISE

**Found by** a model reading [the project's records](a-new-leader-deals-a-third-time.md) (K104).

**How it shows.** A new leader may not know of an earlier deal, and after a blackout a step is dealt afresh.

**Not tried yet.** Store each repeat in the ledger before it is dealt. The step would then go without that microbatch, or abort, where it now counts once in every stage.

**Test.** `TestANewLeaderDoesNotDealALostRepeatAgain` is expected to fail.
