# Another codec stops the ready trainer's pipeline

**Open.** CRASH

**How it showed.** After `codec = "int8"` was changed to `"none"`, the first stage failed at each start: its activation was too large.

**Found by** a model testing the clients from outside.

**Cause.** `init` sized `--activation-bytes` by the first codec, and a trainer sends nothing larger.

**Tried.** With the uncoded size for every run, the pipeline went on. But placement then takes an `int8` activation for four times its size, and a `compact` one for seven, in runs that never change. That was taken back.
The size would have to travel with each plan. `swarmweave set --edition N` takes the edition back, and no step is wrong.

**Test.** `test_a_pipeline_trains_on_with_another_codec_or_overlap`, which is expected to fail.
