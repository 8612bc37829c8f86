# With a target and unequal groups, the guard refutes true averages

**Fixed.** PROMISE

**Found by** a model running storms from outside.

**How it showed.** Two honest members in two groups have weights of 1 and 35, and the result has 8 bits. Over half of the steps aborted, and the only owner was called broken or hostile. With several owners, steps took a second attempt.

**Cause.** The sums allowed for the coding of each group's deviation from the result, but its mean is coded whole. With one heavy group, or like gradients, that doubles the error at 8 bits.

**Fix.** In a stage of several groups, the sums also allow for twice the noise of the means' coding. On real processes, 52 of 72 such steps aborted before, and none of 97 now.

**Test.** `TestTheSumsAllowForTheCodingOfTheGroupsMeans`.

**Cost.** There, at 8 bits, a false mean may be about 1.7% off in place of 1%. At 4 bits the limit hardly moves.
