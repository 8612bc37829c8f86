# `rekey` disowned code that a recovery had not got back

**Found by** a model testing `recover` from outside, by reading.

**It showed** in a test of the command: a bundle that the ledger lacks was listed as disowned, though volunteers may be running it.

**Cause.** Without an archive, `recover` gets no code back. `rekey` took an empty bundle for one with a false signature.

**Fix.** It changes nothing, and says to publish that code again, or to name it with `--disown`.

**Test.** `TestRekeyDisownsNoCodeOnlyBecauseTheLedgerLacksIt`.

**Cost.** None.
