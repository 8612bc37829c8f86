# A second `fit` of one Lightning trainer begins its stream anew

**Fixed.** WRONG

**Found by** a model that tried to break the fixes to the streams' places, on real processes.

**How it shows.** The stream's first samples were trained again, as in plain Lightning.

**Cause.** Lightning made a new iterator once the skip was used up. The callback also kept the trainer's `gradient_clip_val`, so a second `fit` with one was refused.

**Fix.** The skip is above the iterator ([the design](../355-one-reader-of-streams.md)), and the limit is given back as a `fit` ends.

**Test.** `test_a_second_fit_reads_on`.

**Cost.** None.
