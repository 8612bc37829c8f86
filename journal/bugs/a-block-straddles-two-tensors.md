# A coded block gives a small tensor a large neighbour's error

**Fixed.** WRONG

**Found by** a model reading [the project's records](../127-the-lab-for-the-real-job.md) (K33).

**How it shows.** With whole bits, which `--target` used, a block has one scale. Where it straddled two tensors, the small one's error was 0.143, against 0.009. It takes a trainer of one's own: the Python package aligns its tensors.

**Fix.** [`--target` codes at rates](../584-one-coder.md), whose segments follow the values' size. At 4 bits, beside a neighbour of 30 times the size, the error is 0.0060 against 0.0058 aligned, where whole bits gave 0.21.

**Test.** `TestASmallTensorsErrorDoesNotDependOnItsNeighbour`.

**Cost.** A chunk's round trip takes 58 µs in place of 36.
