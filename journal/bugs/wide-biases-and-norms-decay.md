# Biases and norms of two dimensions decayed

**Fixed.** WRONG

**How it showed.** 4 of a gpt-oss's 14 biases moved by 1.1 times the rate in AdamW's first step.

**Found by** a model testing the ready trainer from outside.

**Cause.** They were told from other weights by their dimensions alone.

**Fix.** The parameter's name and its module's class count too.

**Test.** `test_no_norm_or_bias_decays`, `test_a_run_goes_on_whose_wide_norms_have_always_decayed`.

**Cost.** A run's groups of weights cannot change. One that an older release began with such a model keeps its groups: each trainer is refused once, warns, and takes them.
