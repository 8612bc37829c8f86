# A model that sees ahead was trained as a causal one

**Fixed.** WRONG

**How it showed.** A BERT learnt to read the next token off its input: a loss of 0.27, where none below 2.77 is possible.

**Found by** a model testing the ready trainer from outside.

**Cause.** Nothing checked that the model is causal.

**Fix.** `init` and `check` change the second half of a sample, and refuse if the first half's logits move.

**Test.** `test_a_model_that_sees_ahead_is_refused`.

**Cost.** None.
