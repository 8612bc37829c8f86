# A copied block was drawn again as if it were LoRA

**Fixed.** WRONG

**Found by** a tester of [the fix for adapters](first-trainer-picks-the-adapters.md), which caused it.

**How it showed.** With `--weights`, a script copied a trained block of the base, and set its output projections to zero. The block's other matrices were replaced by random ones, without a word.
And a model whose output projections begin as zeros took ten times as long to wrap.

**Cause.** A new matrix beside one of zeros was taken for LoRA's random half if its values looked drawn. Trained values do too.

**Fix.** Only tensors that have LoRA's names, such as `lora_A` and `lora_down`, are drawn again.

**Tests.** Python: `test_nor_is_a_copied_block_whose_output_is_zero`. `test_the_first_trainer_does_not_choose_the_values_of_new_adapters` now has a case with LoRA's names, and its old case is expected to fail.

**Cost.** The first trainer [again picks the values](first-trainer-picks-other-new-tensors.md) of adapters with other names.

**What failed.** A bound on the rank would still take a copied bottleneck for a draw.
