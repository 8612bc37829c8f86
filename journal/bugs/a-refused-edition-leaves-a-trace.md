# A refused edition barred later ones, or reordered a source

**Fixed.** WRONG

**Found** by a model running the ready trainer as an organiser would.

**It showed** as "the run has had steps of 248 tokens", which it never had, and as 33 of 437 samples that came twice in an epoch.

**Cause.** Trainers took every earlier edition for a part of the run's past.

**Fix.** The intake lists those that have committed a step: [entry 1041](../1041-the-ledger-counts-the-data.md).

**Test.** `test_a_refused_edition_bars_no_later_one`.

**Cost.** A pipeline that an older release began keeps the order that its older trainers have.
