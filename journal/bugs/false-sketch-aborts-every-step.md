# One key could abort every step of a pipeline with a false sketch

**Fixed.** SECURITY, HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** A replica that was on probation, and so had no microbatches, handed in a weight above 0 with a false sketch. The step aborted in every stage, and so would each one after it.

**Cause.** Whether a diverged replica had done microbatches was taken on its own word.

**Fix.** One that the dealer has excused for the whole step is only dropped. If it could have had microbatches at any time, its word still counts.

**Tests.** conductor: `TestAReplicaThatWasGivenNoMicrobatchesSpoilsNoStep`.

**Then** a key could [sit out its probation](probation-is-sat-out.md), and spoil one step in three.

**Cost.** None.

**Attacked** by somebody else, by reading: a peer that the dealer excuses takes no microbatches, and one tick without that excuse makes its word count. A new leader knows of no probation, and so aborts.
