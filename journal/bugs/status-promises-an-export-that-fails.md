# `status` named a step to export that `export` refused

**Fixed.** WRONG

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A run had ended, and the giver of the archive's states was revoked. `status` still said "An export would be of step 71", so the organiser could let the last volunteers erase their folders. `export` failed.

**Cause.** The archive counted a revoked key's states, on which a run may go on, as ones that an export takes.

**Fix.** It reports both steps. `status` names the one that an export would take, if any, and warns until another volunteer's state has come.

**Test.** `TestStatusPromisesNoExportOfARevokedKeysState`.

**Cost.** Protocol: a field of the archive's report.
