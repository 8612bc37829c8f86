# A pipeline stalls if an edition changes its overlap

**Open.** CRASH

**How it showed.** With `overlap = true` published in mid-run, every trainer is refused: "overlap is true, not false". No step is wrong.

**Found by** a model testing the clients from outside.

**Cause.** The first recipe's overlap becomes a setting of the run, by which the conductor and every station go. `publish` does not read a script's settings.

**Fixed in part.** `status` says `stalled` at the first refusal of published code, quotes it, and names `swarmweave set --edition`, which takes the edition back (`TestAStageSaysWhyNewCodeIsRefused`).

**Left.** Overlap would have to travel with each plan, and no story of the simulator changes it in mid-run. That was not tried.

**Test.** `test_a_pipeline_trains_on_with_another_codec_or_overlap`, whose second case is marked as expected to fail.

**Cost.** None so far.
