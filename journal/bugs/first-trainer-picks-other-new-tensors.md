# The first trainer picks the values of a new head

**Open.** WRONG. It takes a hostile key, and is fixed where the archive runs the script. Elsewhere it is [in the threat model](../../docs/threat-model.md).

**Found by** the author of [the fix for adapters](first-trainer-picks-the-adapters.md), by reading. A test then showed it on real processes.

**How it shows.** With `init --weights` and a file that lacks a trained head, a first trainer chooses one of rank 1 and of a draw's size. The next trainer takes it. So it is with adapters that are orthogonal, of a rank below 4, or not named as LoRA's are.

**Cause.** Seeds may differ, so such a tensor is compared only by its size.

**Why the values allow no fix.** Take a script that draws a head, and one that loads the same values from a file. A first trainer sees no difference, and must keep the second's, so it keeps the first's.
A joiner has drawn others, and must therefore accept any that could have been drawn. A liar picks among those. To end that, one of the two honest scripts must be refused or changed.

**What failed.**

- To draw again whatever looks drawn. It was built for matrices beside zeros, and [replaced trained ones](a-copied-block-is-redrawn-as-lora.md).
- To prove a draw, by finding its values in the stream of torch's generator. A trial found a default layer's. It missed them once the script had set a seed afterwards, or had drawn in 16 bits, from a normal distribution or with another generator.
  Some of that could be mended, but a joiner that has the proof would refuse an honest first trainer that lacks it, for the whole run.

**Fix.** A computing archive's first weights were preferred only if its script was quicker than every volunteer's. It made none once a volunteer had offered some, and a volunteer could fix its own at once.
Now an archive reports that it has a script before that has started. While the conductor has heard such an archive within a minute, no volunteer's first weights can be fixed, and the archive offers its own over any that are not.

**Cost.** Step 1 waits for the archive's script, and a trainer is told so. A request that fixes first weights goes through the leader.

**Left.** Weights that were fixed before the archive had reached the leader. A new conductor waits up to 5 s to hear one that has.

**Test.** Python: `test_nor_any_new_tensors_beside_a_computing_archive_whose_script_comes_later`. Without an archive, `test_the_first_trainer_does_not_choose_the_values_of_a_new_head` and the case `down` of `test_the_first_trainer_does_not_choose_the_values_of_new_adapters` are expected to fail.
