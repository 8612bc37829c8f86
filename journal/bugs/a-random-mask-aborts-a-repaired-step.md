# A model that draws its mask lost the step to any repair

**Fixed.** PROMISE

**Found by** a model testing the PyTorch clients from outside.

**How it showed.** A first stage hid tokens at random, and the loss weighed a microbatch by their number. Each death in that stage aborted the step as a `mismatch`.

**Cause.** The repairer drew another mask. The later stage had counted the first draw, and only repeated its passes for the second. So each stage had a sound mean, but their total weights differed, and the step wanted them equal.

**Fix.** They may differ by three times the mean weight for each microbatch whose loss was computed again, by the last stage's word, or was with a worker that is fenced. Seeding the generators by the microbatch would not do: another kind of GPU, or a generator of the model's own, draws otherwise.

The first fix allowed that for every microbatch that had moved. A model testing the steps from outside found that plain shedding then let totals of 48 and 24 commit.

**Tests.** `TestOnlyMicrobatchesWhoseLossWasComputedAgainMayWeighDifferently` and `TestTheLossesOfAFencedWorkerMayWeighDifferentlyAndNoOtherCells`.

**Cost.** In a step with such microbatches, a false weight within that bound no longer aborts it. Any other step is checked as exactly as before.
