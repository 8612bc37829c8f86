# A Gemma 3 was refused with its own shards

**Fixed.** PROMISE

**How it showed.** `init` said that they were "made with another tokenizer".

**Found by** a model testing the ready trainer from outside.

**Cause.** Its tokenizer has one token more than its embedding, and the check went by the tokenizer.

**Fix.** Only a token that occurs is refused. Trainers check each batch.

**Test.** `test_a_token_that_the_model_lacks_matters_only_if_it_occurs`.

**Cost.** For such a model, `init` reads all the data once.
