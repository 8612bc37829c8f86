# A restored ledger passed for proved

**Found by** a model testing `recover` from outside.

**It showed** after `restore --recover`: one early newcomer made a production ledger decide step 9 again, and `recover` then refused steps 9 to 40.

**Cause.** The backup carried the proof of its era, and a restored log is in era 1 again.

**Fix.** The restore stores a doubt and clears that proof. By [the rule](../1000-a-ledger-in-doubt-only-listens.md), only `recover` or a fresh `--force` ends it.

**Test.** `TestARestoredLedgerOnlyListensUntilItIsRecovered`.

**Cost.** `recover` is needed even if nothing is lacking.
