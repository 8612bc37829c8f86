# One lying member can give joiners and the export other weights

**Open.** WRONG, SECURITY

**How it shows.** Where no two honest replicas save the same bytes, a member that offers other weights with the right sketch may be the one whom a joiner or the archive copies.

**What was mended.** Two keys' bytes are preferred, `export` notes one key's word, and [revoking that key takes its word back](bug-revoked-keys-state-stays.md).

**Why it is left.** A sketch is a fixed projection, so any weights can be bent to fit it. Offering only bytes that two keys hold would let nobody join a stage of unlike machines.
A check would need a second member's sketch under a seed that is chosen after the save, which no trainer can make of a state that it has left.

**Test.** `TestOneMembersBytesAreNotCopiedWhileOtherMembersHaveOthers`.
