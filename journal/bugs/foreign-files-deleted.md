# `peer`, `archive` and `export` deleted the user's own files

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

**How it showed.** With `--dir .`, everything in `results`, `state`, `checkpoints` and `steps` was deleted without a word.

**Cause.** The stores took their folders for their own, and removed what they did not know.

**Fix.** They touch only names that they make, matched in full. Two siblings: a peer overwrote and then deleted `first-weights.safetensors`, which is also the name of the
organiser's only copy, and an archive overwrote any `stages.txt`. The download now has a name of its own, and a `stages.txt` that is no number stops the archive.

**Tests.** `TestFilesThatThePeerDidNotMakeAreLeftAlone`, `TestAnExportOnlyReads`.

**Cost.** None.

**Later** (K17), a file in `results` that was named just like the peer's own, as `step-100-2024` or `scratch-1` is, still passed for one. The peer's now end in `.swarmweave`.
A folder that an older release has used is renamed once, and at that one start such a file is still taken for the peer's (`TestAnOlderReleasesResultsOpenOnceTheyAreMigrated`).

**Attacked** by somebody else: every call that removes, renames or overwrites a file was read, which found [init-overwrites-weights](init-overwrites-weights.md).
A peer also overwrote any `coordinators.txt`. Its own list is now `swarmweave-coordinators.txt`, and the old name is only read, until there is a new one
(`TestAPersonsOwnListOfCoordinatorsIsLeftAlone`, `TestTheCoordinatorsThatAnEarlierBuildNotedAreKnown`).
