# One command that hung ended all exports

**Fixed.** HANG

**Found by** a model trying ordinary slips from outside.

**How it showed.** The first `--publish` never returned. The run went on to step 96, and only step 16 was exported.

**Cause.** The commands ran in the exporting loop, for up to a day.

**Fix.** They run beside it, and their folder stays meanwhile. While a newer export waits, one is ended after three periods, or 30 minutes if that is longer, and `status` says so. The limit then doubles, so a slow upload still gets through.

**Tests.** `TestACommandThatHangsHoldsNoExportUpAndIsEnded`.

**Cost.** Room for one more export.
