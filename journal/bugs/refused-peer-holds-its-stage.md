# A peer that was refused kept its stage from getting others

**Fixed.** HANG

**Found by** the review of `394f3b0`.

**How it showed.** A stage's last holder was refused for its recipe, and its peer ran on. The stage never aborted its way to the plan that gave it newcomers.

**Cause.** An absent holder got one deadline from its last report, and this one went on reporting.

**Fix.** The deadline runs from when it became absent. That goes for a peer that reports but hears no orders too.

**Test.** `TestARefusedHolderKeepsItsStageFromNewcomersForOneDeadlineOnly`.

**Cost.** None.
