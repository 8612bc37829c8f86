# A late witness's commands were lost, or needed `--force`

**Found by** a model testing [the new rule](../1000-a-ledger-in-doubt-only-listens.md) from outside, in three ways.

**It showed** when the only witness of a `set`, `publish` or `rekey` returned after the run had gone on from an older ledger. The replaced key signed code again, the changes were dropped, or `recover` asked for ever for what was there.

**Cause.** The controls were compared whole, by their version. Once the run has gone on, that counts another branch, and even a backup raises it.

**Fix.** Each setting has the date of its last change, witnesses testify to those and to the count of keys for code, and the later change holds. An edition that comes back so begins at the next checkpoint.

**Test.** `TestALateWitnessesCommandsComeBackBesideThoseGivenSince`.

**Cost.** Some 14 bytes for each setting that was ever changed, in every plan and report. Between two branches it rests on the coordinators' clocks.
