# An old archive's empty files made `export` fail

**Fixed.** PROMISE

**Found by** a model testing checkpoints from outside, on real processes.

**How it showed.** Once, `export` called a stopped archive of `394f3b0` damaged.

**Cause.** That release left a file empty until its first chunk came. Later ones take an empty file for damage, which now stops an export.

**Fix.** An export passes over an empty file that has that release's kind of name, unless a checkpoint names it. A starting archive still sets it aside as damaged.

**Test.** `TestAFileThatTheFirstReleaseHadYetToFetchIsNoDamage`.

**Cost.** A file of that release which a fault has emptied looks the same.
