# The only holder of a result commits a wrong digest

**Fixed.** WRONG

**Found by** the simulator, in `ties --target --ahead` 703000819.

**How it showed.** One member of two was paused after its upload. The other had bad memory, and the receipt got a digest that no file has.

**Cause.** A digest was checked only against other holders' and [its own earlier reports](a-changed-digest-commits.md), which a new leader lacks.

**Fix.** A peer computes each digest twice, and reports the second one's checksum. Nothing commits while they differ, and the members reduce again.
To wait for a second report would have slowed every step of a lone member. A chunk's own hash is computed twice only by [a step's only member](lone-member-wrong-digest.md).

**Tests.** `TestAnOnlyHoldersDigestMustBeThatOfItsSecondComputation`, `TestADigestThatIsWrongInItsOnlyHoldersFirstReportIsNotCommitted`.

**Cost.** Six bytes in a report, and hashing 32 more for each chunk.
