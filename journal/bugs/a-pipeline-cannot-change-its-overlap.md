# A pipeline stalls if an edition changes its overlap

**Open.** CRASH

**How it showed.** With `overlap = true` published in mid-run, every trainer is refused: "overlap is true, not false". No step is wrong.

**Found by** a model testing the clients from outside.

**Cause.** The first recipe's overlap becomes a setting of the run, by which the conductor and every station go.

**Fixed in part.** `publish` reads the ready trainer's settings, and refuses another overlap before anything halts (`test_the_ready_trainer_is_not_published_with_another_overlap_than_its_pipelines`).
For any other script, `status` says `stalled` at the first refusal of published code, quotes it, and names `swarmweave set --edition`, which takes the edition back (`TestAStageSaysWhyNewCodeIsRefused`).

**Left.** No command can read an argument of `Stage` without running the script. To follow a change, overlap would have to travel with each plan, though an edition's first plan is made before its recipe is known. That was not built.

**Test.** `test_a_pipeline_trains_on_with_another_codec_or_overlap`, whose second case is marked as expected to fail.

**Cost.** The binary has a parser for TOML.
