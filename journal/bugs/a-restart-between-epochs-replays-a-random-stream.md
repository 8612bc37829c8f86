# A restart between two epochs replayed a random stream

**Fixed.** WRONG

**Found by** a model testing streams from outside.

**How it showed.** A seeded Lightning script, whose stream draws its samples at random, was killed in the validation after epoch 2. Epochs 3 to 5 then had the draws of epochs 0 to 2.

**Cause.** The place was in an epoch that had yet to be opened. So it took the generators as the script's seed had left them.

**Fix.** An epoch that this process has not come to by reading the one before mixes its number into the generators.

**Test.** `test_a_restart_between_epochs_draws_no_earlier_epochs_numbers`.

**Cost.** Such an epoch can have another order than in an unbroken run.
