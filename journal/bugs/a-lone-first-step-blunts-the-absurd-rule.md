# A lone first step blunts the rule for absurd gradients

**Open.** WRONG

**Found by** a model testing rounds from outside, on `15e1788d`.

**How it shows.** With plain averages, a volunteer whose gradients are 1e8 times too large does step 1 alone. Forty steps later it still counts in full beside four sound peers. That happened in 3 runs of 3.

**Cause**, by reading. Its own first step sets the scale that it is later held against.

**Test.** None yet.
