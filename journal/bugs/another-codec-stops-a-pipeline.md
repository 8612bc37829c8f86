# Another codec stopped the ready trainer's pipeline

**Fixed.** CRASH

**How it showed.** After `codec = "int8"` was changed to `"none"`, the first stage failed at each start: its activation was too large.

**Found by** a model testing the clients from outside.

**Cause.** `init` sized `--activation-bytes` by the first codec, and a run takes only twice that.

**Fix.** It gives at least half of the uncoded size.

**Test.** `test_a_pipeline_trains_on_with_another_codec_or_overlap`.

**Cost.** Placement takes an `int8` activation for twice its size, and a `compact` one for 3.6 times. What that does to speed was not measured. A run that exists keeps its size.
