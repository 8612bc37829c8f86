# A coded block gives a small tensor a large neighbour's error

**Open.** WRONG

**Found by** a model reading [the project's records](../127-the-lab-for-the-real-job.md) (K33).

**How it shows.** A block has one scale. Where it straddled two tensors, the small one's error was 0.143, against 0.009.

**Not tried yet.** Let a hand-in name its tensors' ends. Until then a trainer must align them.

**Test.** `TestASmallTensorsErrorDoesNotDependOnItsNeighbour` is expected to fail.
