# An owner that garbled everybody's results aborted every step

**Fixed.** HANG

**Found by** a developer, who scripted six ways in which one peer can spoil results, and mixed them at random.

**How it showed.** An owner, hostile or with bad memory, sent each member other bytes. Every step aborted after 16 attempts, in a stage of any size.
One that changed its victim aborted every third step among 16, and one that also disputed results itself aborted two, or among four members all.

**Cause.** There was [an inquiry](an-owner-frames-a-disputer.md) for each member that a majority contradicted, and only the oldest benched anybody. With no majority there was none, and the oldest learnt nothing from others' disputes.

**Fix.** A stage has one inquiry, to which every spoilt attempt adds. A single cause must have owned in it, or have disputed it alone. Once that leaves only a disputer, it is at fault and loses its slices.

**Test.** `TestNoOwnerAbortsAStepHoweverItSpoilsResults`.

**Cost.** Such a step takes up to seven attempts, and aborts if they do not fit before its hard end; the inquiry goes on in the next. With two faulty peers at once, a sound one may be dropped with them.
An owner that sends NaN to all still [stops its stage](../../docs/threat-model.md).

**What failed.** To add an inquiry for results without a majority, and to let the oldest learn from all disputes, still left up to eight steps of twelve aborted.
