# With adapters, a trained copy of a tied head began with random values

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** LoRA with `modules_to_save=["lm_head"]`, on a base whose head is tied to its embedding, began with logits that were 100% off.

**Cause.** The file has that weight under the embedding's name only. PEFT's copy is tied to nothing, so it passed for a new adapter.

**Fix.** In the recipe a copy has its original's tied names.

**Test.** Python: `test_a_trained_copy_of_a_tied_head_starts_as_the_organisers`.

**Cost.** None.
