# A second late archive exports steps that no archive has audited

**Fixed.** PROMISE

**Found by** a model testing archives from outside.

**How it shows.** The first late archive refuses without `--trust-step`. A second one exports with only a note, and `status` turns healthy. The first also calls a checkpoint from before it came not in doubt.

**Cause.** `restOn` takes another archive's file for audited, even if that names an unaudited step. `LacksAudit` counts the trusted file as borne out.

**Fix.** An archive that loads another's file has missed what that one had. `checkpoint.BearsOut` lets no file that rests on a missed audit vouch for any step, in place of the clause in `LacksAudit`.

**Tests.** `TestASecondLateArchiveInheritsTheAuditThatTheFirstHasMissed`, `TestTheCheckpointThatALateArchiveBeginsWithVouchesForNoEarlierOne`.

**Cost.** Each late archive needs its own `--trust-step`.
