# After an upgrade or a restore, an export had another edition's configuration

**Fixed.** WRONG

**Found by** a model testing the operator's tools from outside. A model reading the code found the case of the restore.

**How it showed.** Under an older release, edition 2 changed `rope_theta`. After the upgrade, a step of edition 1 was exported with the new value.

**Cause.** An edition without a folder got `model-files`, which the older script had overwritten. And folders went by numbers, which a restore gives out again.

**Fix.** Once any edition has a folder, each needs its own. Its name has the edition's ID, as the checkpoint's record does.

**Test.** `TestNoEditionGetsTheFilesOfAnother`.

**Cost.** To export an edition that ended before the upgrade, the organiser must fill its folder. Until the upgraded script has started once, nothing tells its `model-files` from a person's, and they are exported as before.
