# A pipeline stalls if an edition changes its overlap

**Open.** CRASH

**How it showed.** With `overlap = true` published in mid-run, every trainer is refused: "overlap is true, not false". No step is wrong.

**Found by** a model testing the clients from outside.

**Cause.** The first recipe's overlap becomes a setting of the run, by which the conductor and every station go. `publish` does not read a script's settings.

**Fix.** None yet: overlap would have to travel with each plan. `swarmweave set --edition N` takes the edition back.

**Test.** `test_a_pipeline_trains_on_with_another_codec_or_overlap`, whose second case is marked as expected to fail.

**Cost.** None so far.
