# Full disks let one member of eight commit alone

**Fixed.** WRONG

**Found by** a model testing the core from outside.

**How it showed.** Eight handed in on time, and seven had full disks. The step was the eighth's vector. In a pipeline, one full disk of three took its microbatches out of its stage alone.

**Cause.** Members were dropped so that fewer disks were needed, and the quorum did not count them as missing.

**Fix.** [Members and disks are counted apart](../311-members-and-disks.md).

**Test.** `TestMembersWithFullDisksStayInTheAverage`, `TestAMemberOfThreeWhoseDiskIsFullStaysInTheAverage`.

**Cost.** No receipt names a full disk any more, unless the step aborts.
