# Under Lightning, a stream's state saved the model's generator

**Fixed.** WRONG

**Found by** a model testing streams from outside.

**How it showed.** A stream shuffled blocks of 8 with torch's global generator, which its `state_dict` had. Its `StatefulDataLoader` had no workers, and the model had dropout. After a checkpoint at step 16 and a kill in step 29, three of 40 samples were trained twice, and three never.

**Cause.** A stream has its own numbers only during a fetch. The loaders' states were taken outside one, so they held the model's, and the restart skipped in another order than had been trained.

**Fix.** Within an epoch the states are taken with the stream's numbers: before a fetch that reads ahead, and for a checkpoint. Once an epoch is read to its end, Lightning's own are kept, since the next one begins with the model's numbers.

**Test.** `test_a_streams_state_has_its_own_random_numbers_and_not_the_models`, for streams with and without a length. Both failed before.

**Cost.** A checkpoint within an epoch may call `state_dict` twice. One that was saved before the fix still has the model's generator.
