# Lightning's short accumulation was handed in at a fraction of its size

**Fixed.** WRONG

**Found by** a model testing the frameworks from outside.

Every sample had the gradient 1, but an epoch's last average was 0.56. Lightning divides by a whole step's batches even where it has had fewer, and the callback also weighed that by the fewer samples. A skipped batch did the same.

**The fix.** The gradient and the loss are scaled to the mean of the batches that there were.

**Test.** `test_lightnings_short_accumulation_is_a_mean_too`.

**Cost.** A lone volunteer's short step is larger than plain Lightning's.
