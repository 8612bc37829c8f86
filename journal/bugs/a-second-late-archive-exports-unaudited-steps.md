# A second late archive exports steps that no archive has audited

**Open.** PROMISE

**Found by** a model testing archives from outside.

**How it shows.** The first late archive refuses without `--trust-step`. A second one exports with only a note, and `status` turns healthy. The first also calls a checkpoint from before it came not in doubt.

**Cause.** `restOn` takes another archive's file for audited, even if that names an unaudited step. `LacksAudit` counts the trusted file as borne out.

**Test.** None.
