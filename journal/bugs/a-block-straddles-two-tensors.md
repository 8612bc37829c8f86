# A coded block gives a small tensor a large neighbour's error

**Open.** WRONG

**Found by** a model reading [the project's records](../127-the-lab-for-the-real-job.md) (K33).

**How it shows.** With whole bits, which `--target` uses, a block has one scale. Where it straddled two tensors, the small one's error was 0.143, against 0.009. It takes a trainer of one's own: the Python package aligns its tensors.

**Tried: rates in the place of whole bits.** Their segments follow the values' size. At 4 bits, beside a neighbour of 30 times the size, the error was 0.0060 against 0.0058 aligned, where whole bits gave 0.21. So a run with `--noise` has no such fault.
But a chunk's round trip took 58 µs in place of 36, and it would change the bytes that [the codings' page](../../docs/coding.md) fixes for `--target`. It was not taken.

**Why the peer cannot align them.** It is given one vector of the run's length, with no room for padding.

**Why it stays.** Either way out changes a protocol: another coding changes the bytes that peers send and store, and tensors' edges need a new field in the local API.

**Test.** `TestASmallTensorsErrorDoesNotDependOnItsNeighbour` is expected to fail.
