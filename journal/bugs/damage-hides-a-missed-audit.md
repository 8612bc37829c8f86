# `export` named a damaged file, and hid the missed audit that stopped it

**Fixed.** PROMISE

**Found by** a model that put two runs through an hour of faults. Five exports of the last step were refused.

**How it showed.** The archive had the last step, and `export` said that a state of long before was damaged, and to take step 16.

**Cause.** The refusal was right: the archive had skipped an audit, and the organiser had not given `--trust-step`. So its newest sound model was old, and any damage since counted. Only the first reason was told.

**Fix.** Both are told, the audit first, with the two ways to the last step. After either, the old damage stops nothing.

**Test.** `TestDamageHidesNoDoubt`.
