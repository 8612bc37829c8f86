# Lost weights without a history were taken on trust after all

**Fixed.** WRONG

**Found by** a reviewer of [an earlier fix](lost-weights-go-on.md).

[The check](lost-weights-go-on.md) held only for steps that were decided after the organiser's *last* restore or forced start. It missed two kinds.

- Steps between two such words. The guide has each coordinator started with `--force`, so two are usual.
- Steps that an old disk decided again while its witnesses were away, before it was stopped and forced.

**Fix.** The ledger keeps apart what is pardoned and what is doubtful. Doubt begins at the first word, and stays through backups. If the ledger had been shown to be old, it covers every step, as nothing says when it went back.
So that a trainer which has lost nothing then goes on, a peer always remembers where it has lately led one.

**Tests.** `TestALaterForcedStartMakesNoDoubtfulStepCertain`, `TestAStateWithoutAHistoryIsRefusedWhereAnOldDiskWentOnUnnoticed`, `TestATrainerWithoutAHistoryGoesOnIfAnOldDiskHasLostNoStep`.

**Cost.** After an old disk is forced, a trainer that brings its own checkpoint must name its history. One more field in the record `credence`.
