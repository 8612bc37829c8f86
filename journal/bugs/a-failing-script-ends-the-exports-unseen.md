# An archive's script that could not start ended the exports, unseen

**Fixed.** PROMISE

**Found by** a model testing the operator's tools from outside.

**How it showed.** After a restart with a script that was out of date, no export came, and `status` said `healthy`.

**Cause.** Every life of the archive held its exports until the script had been at work.

**Fix.** Only the very first export waits, and after two minutes `status` says for what.

**Tests.** `TestAScriptThatDoesNotStartHoldsUpOnlyTheFirstExportAndIsToldOf`.

**Cost.** None.
