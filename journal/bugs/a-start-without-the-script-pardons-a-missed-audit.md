# One start without its script pardoned the audit that an archive had missed

**Fixed.** WRONG

**Found by** a model reading the code.

**How it showed.** In a scripted test, the mark was gone once the script was back. Exports would then have passed for audited without `--trust-step`.

**Cause.** A start without the script cleared the mark, though it only needs to waive the promise.

**Fix.** Only `--trust-step` or a rewind clears it.

**Test.** `TestALifeWithoutItsScriptPardonsNoAuditThatAnArchiveHasMissed`.

**Cost.** None.
