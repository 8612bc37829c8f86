# A hostile owner can have honest members dropped as disputers

**Open.** SECURITY

**How it shows.** An owner sends a member other bytes than the rest get. That member's digest differs, and it is [dropped for it](bug-one-peer-disputes-every-result.md).

**Cause.** A digest is of the whole result, so nothing tells a member's bad memory from an owner's bad bytes.

**What is fixed.** An owner could do that to batch after batch, and commit with 4 members of 12. Disputers are now dropped only while they are fewer than those who are left, and otherwise the step aborts:
`TestAnOwnerCannotWhittleAStageDownWithDisputes`.

**What is not.** A minority can be framed. Not dropping it would let one bad memory stop the stage again. To find the owner takes a digest for each slice, signed by its owner, which the protocol lacks.
`TestAMemberThatAnOwnerSendsOtherBytesKeepsItsPlace` is expected to fail.
