# Another trainer's sampler was replaced without a word

**Fixed.** WRONG

**Found by** a model testing `Trainer` from outside.

**How it showed.** A second base class had a class-balanced sampler of 40 draws. The swarm trained only the first 40 of 400 samples, and none of the rare class.

**Cause.** Only the length of that sampler was kept.

**Fix.** Any sampler but torch's `RandomSampler` is declined by name, which replaces the check of `train_sampling_strategy`. The size is that of its dataset.

**Test.** `test_another_trainers_own_sampler_is_declined`.

**Cost.** Such a script must draw its samples in an iterable dataset.
