# Containers passed for two computers

**Fixed.** LOSS

**Found by** a model reading how container runtimes treat the boot ID, and one testing the known bugs.

**How it showed.** A production step committed to two LXC containers on one disk. After a reboot, an audit in another container of the member's host passed for a second computation.

**Cause.** Every mark of a computer was one that a container or a reboot changes.

**Fix.** [Two more marks](../1051-marks-that-a-container-cannot-change.md), of up to 45 bytes in a report.

**Tests.** `TestAContainerWithABootIDOfItsOwnIsOfTheSameComputer`, `TestPeersThatShareEitherMarkOfAKernelAreOneComputer`, `TestTwoContainersMayBeOneComputerThatHasRebooted`.
