# A rewind that had failed was carried out later

**Fixed.** LOSS

**Found by** a model testing the operator's tools from outside.

**How it showed.** The leader and the archive went down as `rewind --to 16 --yes` was given. It failed, and the run trained on. When the archive returned, steps 17 to 220 went.

**Cause.** The word stayed in the ledger, and had no end.

**Fix.** [A rewind now takes two words](../305-a-rewind-in-two-words.md). The one that gives steps up names an offer of one conductor, which lasts 15 s. A command that fails withdraws its word, as `rollback` now does too. Words that an older release left are ignored.

**Tests.** `TestARewindGivesStepsUpOnlyOnAFreshOfferOfAWayThatWasReadBack`.

**Cost.** A change of leader fails the command, which must be repeated.
