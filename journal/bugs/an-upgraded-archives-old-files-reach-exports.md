# An upgraded archive's old `model-files` reach other editions' exports

**Open.** WRONG

**How it showed.** After an upgrade from `15125bd6`, and until the archive's script had started once, an older edition's step was exported with the newest `config.json`. Later, a file that only edition 2 had went with editions 1, 3 and 4. Each was seen once.

**Found by** a model testing exports from outside.

**Cause.** That release's script wrote into `model-files`, which is also where a person puts files for every edition. Nothing tells the two apart.

**Not tried yet.** Move that folder's files to the present edition as an old archive is first opened, if it has run a script.

**Test.** `TestAnUpgradedArchiveGivesNoOlderEditionTheNewestFiles`, marked as expected to fail.
