# `backup` failed beside a dead archive, though another had the weights

**Fixed.** PROMISE

**Found by** a model trying [the fix for moved archives](a-moved-archive-lacks-a-backup.md), which made it likely.

**How it showed.** After a rewind, both archives had a warning, and the dead one came first in `status`. Each `backup` then failed.

**Cause.** It asked only about that first one.

**Fix.** Any that answers and has the way will do.

**Test.** `TestAnyArchiveThatHasItsWeightsWillDoForABackup`.
