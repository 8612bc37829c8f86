# Latecomers check a pipeline's last step only together

**Open.** MINOR

**Found by** a model reading [the fix for one stage](a-newcomer-leaves-the-last-step-unchecked.md).

**How it shows.** A production pipeline has ended, and in two of its stages only one machine has computed the last checkpoint. Volunteers who come one after another each replay a stage and exit, and `export` still refuses.

**Cause.** A checkpoint has all stages' files, and gives way only to one whose weakest file is better. So one stage's second computation cannot be recorded alone.

**What helps.** Bring one volunteer for each such stage at the same time, or run the script in the archive.

**Test.** `TestLatecomersCheckAPipelinesStagesOneAfterAnother` is expected to fail.
