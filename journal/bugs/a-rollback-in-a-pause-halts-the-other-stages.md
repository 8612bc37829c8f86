# A rollback in a pause leaves the other stages halted for good

**Fixed.** STUCK

**Found by** a tester of the operator's tools.

**How it showed.** A run without microbatches was paused or stopped, and one of its stages rolled back. After `resume` only that stage went on, and `status` said `healthy`. No restart helped.

**Cause.** The rollback's receipt uses up the halted step in its own stage. The plan that resumes begins where no stage has begun, so one step later. The other stages stood at a step whose plan halts for ever.

**Fix.** A plan halts no stage once a later one has resumed the run. Its seats and other controls stand. That also frees a run that is stuck already.

**Tests.** `TestAResumeReachesTheStagesThatHaveNotRolledBack`.

**Cost.** None. A setting that is changed after such a rollback begins one step later, in all stages alike.

**What failed.** Nothing.
