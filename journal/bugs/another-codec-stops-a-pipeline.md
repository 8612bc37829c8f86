# Another codec stopped the ready trainer's pipeline

**Fixed.** CRASH

**How it showed.** After `codec = "int8"` was changed to `"none"`, the first stage failed at each start: its activation was too large.

**Found by** a model testing the clients from outside.

**Cause.** `init` sized `--activation-bytes` by the first codec, and a trainer sends nothing larger.

**Fix.** It gives the uncoded size.

**Test.** `test_a_pipeline_trains_on_with_another_codec_or_overlap`.

**Cost.** Placement takes an `int8` activation for four times its size, and a `compact` one for seven times. What that does to speed was not measured. `init` still passes on an `--activation-bytes` of the organiser's own. A run that exists keeps its size.
