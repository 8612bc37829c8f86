# `backup` succeeded with weights that a tie could take back, or that were a liar's

**Fixed.** LOSS, WRONG

**Found by** testers of the backup's pins, on real processes. It is what stayed of [two](a-tie-voids-a-sound-backup.md) [bugs](an-expelled-forgery-leaves-a-backup-bare.md).

**How it showed.** A backup made after 128 lone steps, or with a lone replica's large state, had only that replica's word, which a later tie takes back for good.
One made while the honest savers were away had a forged state, on which the restored run trained.

**Cause.** Any state in the archive was good enough for a backup. But a restore comes long after, when the results and the witnesses that could check it are gone.

**Fix.** A state is *firm* if two replicas have computed it, and two keys have its bytes or the archive's probe has found another key's to be alike. The first weights are firm.
The archive reports the ways of up to 128 steps that begin with a firm state and pass no unchecked one, and keeps such a way for a backup, whatever the state's size. `backup` succeeds only with one.
So that a stage of two unlike machines has firm states, the archive now probes there too.

**Tests.** `TestABackupFailsIfATieCouldTakeItsWeightsBack`, `TestABackupFailsIfItsWeightsMayBeForged`, `TestTwoUnlikeVolunteersAreEnoughForABackupAndForAnExportWithNoCoordinator`, `TestWhichWaysABackupCanCountOn`,
`TestAnArchiveGoesOnAskingTheOnlyOtherSaverUntilThatBearsAStateOut`.

**Cost.** `backup` waits its 30 s, and fails without `--best-effort`, where a stage has long had one volunteer, where no two save the same bytes and those are no safetensors files, and beside an archive of an earlier build.
In a stage of two whose bytes differ, each archived state is read once more on two machines. Protocol and format: `alike`, `firm`, and an `.alike` record.

**Limits.** Without sketches nothing is checked, and every way counts. A restored run chooses among the archive's states as a live one does, so [a lying member's](lying-member-feeds-joiners.md) that came after the backup can still be given out.
