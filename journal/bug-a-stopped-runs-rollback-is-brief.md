# In a stopped run, `rollback` was on offer for only 20 s

**Fixed.** MINOR

**Found by** a tester of the operator's tools, with PyTorch trainers.

**How it showed.** The archive lacked a stopped run's last steps, and their holders were gone. The organiser started new trainers, as the documents said. They replayed what there was, and exited after 20 s.
`rollback` then said to start a trainer. It worked for whoever typed it in that time, and the export was right with or without it.

**Cause.** A rollback needs a trainer that is stuck, and [in a stopped run such a trainer is told to end](bug-stopped-run-never-tells.md).

**Fix.** Only in what is said: the command and the documents say to `pause` first, and `stop` again afterwards. On real processes the trainers then waited, a rollback after 50 s worked, and they exited at the `stop`.

**Tests.** `TestARollbackInAStoppedRunSaysHowToHaveAStuckTrainerWait`.

**Cost.** Two more commands. Without them the 20 s remain.

**What failed.** Nothing else was built. If the trainers waited in a stopped run, every volunteer who returns to an ended run would hang again.
