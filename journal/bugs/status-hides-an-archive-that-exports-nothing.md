# `status` hid an archive that exported nothing, if another did

**Fixed.** PROMISE

**Found by** a model reading the records of [the same runs](damage-hides-a-missed-audit.md).

**How it showed.** One of two archives had skipped an audit. After 1,000 steps `status` no longer said so, and it promised an export of an old step, which `export` refuses. It named neither the best archive nor the one with a bad disk.
Until then it asked for `--trust-step` even once that was given.

**Cause.** The question was whether any archive exports.

**Fix.** It is asked of each, and of several each is named by its ID.

**Test.** `TestAnArchiveThatExportsNothingIsNamedBesideOneThatDoes`.
