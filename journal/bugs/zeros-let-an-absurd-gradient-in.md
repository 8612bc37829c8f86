# Zeros let an absurd gradient in

**Open.** WRONG

**Found by** a model testing rounds from outside, on `15e1788d`.

**How it shows.** With plain averages, four of five hand in zeros, and the fifth's norm of 3e9 commits. That happened in 3 runs of 3.

**Cause**, by reading. Vectors of zeros give no scale to hold the fifth against.

**Test.** None yet.
