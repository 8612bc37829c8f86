# A stranger's forged state is loaded once a sleeping member has lost its seat

**Open.** WRONG, SECURITY

**Found by** the simulator's sweep: `lies` 1799218720729 `--target`.

**How it shows.** All members but one lose their disks, that one sleeps, and the archive's copy of the last step is damaged. After 30 s the newcomers load the forged state of a key that has never trained.

**Cause.** A stranger's state is the last resort of a stage that cannot go on, once its members have lost their seats. A member that sleeps looks like one whose disk was wiped.

**What was tried.** `anyMemberMayGoOn` can wait for silent members until they are revoked, seats or not. This seed then passes, and so does `TestLieSeeds`. But a stage whose only state is an honest newcomer's
then waits for the organiser, which `TestAStrangersStateIsTheLastResortOfAStageWhoseMembersHaveLostTheirSeats` forbids. That fix is still to be made: it needs that test replaced, and a sweep.

**Test.** `TestNoStrangersStateIsLoadedWhileAMemberOnlySleeps`.
