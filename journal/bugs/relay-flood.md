# Any key could fill a peer's memory with frames to be relayed

**Fixed.** CRASH, SECURITY

**Found by** the review of `394f3b0`.

**How it showed.** `Kept` or `Want` frames of 2 MB, addressed to others, made a peer with `--memory-mb 200` hold 1.4 GB.

**Cause.** Only the number of frames for each destination was bounded. Neither their size was, nor the number of destinations.

**Fix.** All relayed chunks share 64 MB, and no sender gets more than is left for the others. A relayed request has 256 bytes at most. A peer relays only to one that is connected, or seated in a stage that it serves.

**Tests.** outside: `TestFramesForOthersTakeLittleOfAPeersMemory`; member: `TestOneSenderCannotCrowdOthersOutOfARelay`.

**Cost.** A relay with over 32 MB waiting from one holder drops chunks, which are asked for again after 1.5 s. One fetch keeps about 2 MB on its way from each holder.

**Attacked** by somebody else: its proof was run again beside the other fixes, and passes.
