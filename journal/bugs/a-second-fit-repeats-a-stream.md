# A second `fit` of one Lightning trainer begins its stream anew

**Open.** WRONG

**Found by** a model that tried to break the fixes to the streams' places, on real processes.

**How it shows.** The stream's first samples were trained again, as in plain Lightning.

**Cause**, by reading. Lightning makes a new iterator once the skip is used up.

**Fix.** None was tried.

**Test.** None yet.
