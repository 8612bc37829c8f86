# Another codec stops the ready trainer's pipeline

**Fixed.** CRASH

**How it showed.** After `codec = "int8"` was changed to `"none"`, the first stage failed at each start: its activation was too large.

**Found by** a model testing the clients from outside.

**Cause.** `init` sized `--activation-bytes` by the first codec, and a trainer sends nothing larger.

**Tried.** With the uncoded size for every run, the pipeline went on. But placement then takes an `int8` activation for four times its size, and a `compact` one for seven, in runs that never change. That was taken back.

**Fix.** `init` also gives the run `--uncoded-bytes`. The peers' limits go by that, and placement by the first codec's size, as before.

**Test.** `test_a_pipeline_trains_on_with_another_codec_or_overlap`.

**Cost.** Beyond its first 17, a station lets fewer coded activations wait, as it counts each as uncoded. That was not timed. After a change, placement still reckons with the first codec. A run that an older release created keeps its limit.
