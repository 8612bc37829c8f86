# A lone coordinator whose disk alone was put back decided steps again

**Fixed.** LOSS, WRONG

**Found by** the check of the promises, on real processes.

**How it showed.** An image was made of a lone coordinator's file system, and three of its four peers went offline. The fourth committed seven steps and died. The coordinator was started on the image, the three came back, and those steps got second outcomes.

**Cause.** Only peers were witnesses. But a file system can be put back while its machine runs on, and the machine's memory then knows better.

**Fix.** A lone coordinator keeps its newest [testimonies](lone-old-disk-carries-on.md) in `/dev/shm`, before any peer is given them, and checks them at its start as it would a peer's.
They are sealed, so nobody else on the machine can make one up. `--force` and `restore` pardon them as they do all others.

**Test.** `TestAnOldDiskIsNoticedWithNoWitnessOnTheMachineThatHasGoneOnFromIt`.

**Cost.** A file of a few hundred bytes outside the coordinator's folder for each run and address, until the machine restarts. It is written for each receipt, plan and deal, and never synced.

**Limits.** It is gone after a reboot, in a new container or on another machine, and only Linux has it. Where `/dev/shm` is missing, full or read-only it is absent or behind, and the coordinator warns once (`TestAMemoThatCannotBeWrittenIsWarnedOfOnce`). [That stays open](lone-old-disk-carries-on.md).

**What failed.** The file at first answered for the peers in the lone storm of restarts, which then passed with a coordinator that ignored their testimonies. The storm now removes it before each start on an old disk.
