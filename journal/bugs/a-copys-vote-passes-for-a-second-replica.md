# A copy's vote passed for a second replica's once its peer was gone

**Fixed.** WRONG

**Found by** a developer, by reading. A scripted test of the core then showed it.

**How it showed.** A joiner copies a lone replica's state and hands in. Before that step ends, it dies with the leader, or loses its trainer, or is given another state.
The receipt then called the lone replica's state agreed. Had that one had a mishap, no tie could take its word back, and a replica that had recomputed the true state was refused.

**Cause.** Whether a vote is a copy's was read from its peer's latest report. The vote outlasts that report, and the leader.

**Fix.** Each vote keeps the word step with which it was first shown, also in the round record. A follower's vote by its save does too.

**Test.** `TestACopysVoteBearsNothingOutWhateverBecomesOfItsPeer`.

**Cost.** A copier that recomputes the same state within the step in which it has voted bears it out a step later. Protocol: `Camp.word_steps`.
