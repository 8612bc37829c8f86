# The first trainer picked the values of new adapters

**Fixed.** SECURITY

**Found by** the author of [that fix](first-optimizer-state-is-believed.md), by reading. A test then showed it on real processes.

**How it showed.** With `init --weights` and a file without adapters, a first trainer chose a matrix of rank 1 and of a draw's size. The next trainer took it.

**Cause.** Seeds may differ, so a draw could be compared only by its size.

**Fix.** Where one half of a new pair [with LoRA's names](a-copied-block-is-redrawn-as-lora.md) is zero and the other looks drawn, the first trainer draws that again from a hash of its name, uniform or normal as it was, and of the same size. The model computes the same.
The others repeat the draw, and refuse any other. What a script has built with care, such as orthogonal rows, is left alone.

**What lost.** To demand one seed of all scripts would refuse honest trainers. A test of the spectrum would still let a liar choose the directions.

**Test.** Python: `test_the_first_trainer_does_not_choose_the_values_of_new_adapters`, `test_loras_first_values_are_the_same_whoever_comes_first` and the two after it.

**Cost.** With `--weights`, a script's seed no longer decides those values. A trainer refuses the state before step 1 of such a run that an older release began; later states are as before.

**Left.** The first trainer still chooses their size, within a factor of 4, and [other new tensors](first-trainer-picks-other-new-tensors.md).
