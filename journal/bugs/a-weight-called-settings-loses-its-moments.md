# A run that began from an export lost the moments of a weight whose name ends in `settings`

**Fixed.** WRONG

**Found by** a tester of the operator's tools, by reading. The test below then showed it.

**How it showed.** `init --weights` left out `optimizer/head.settings/exp_avg` without a word.

**Cause.** It drops the old run's settings, and took any tensor with `settings/` anywhere in its name for one.

**Fix.** Only names that begin with `settings/` or `stage-N/settings/` are dropped.

**Test.** `TestAWeightThatIsCalledSettingsKeepsItsMoments`.

**Cost.** A run that an older build began from such an export must keep the `first-weights.safetensors` that it made. The export itself no longer passes for that file.
