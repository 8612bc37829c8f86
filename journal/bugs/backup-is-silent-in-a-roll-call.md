# `backup` gave no warning while a restarted coordinator waited for its peers

**Fixed.** LOSS

**How it showed.** A coordinator restarts while all volunteers are away. `backup` says only "Saved", though no archive has its steps. Restored, the run must give up about 45 of them.

**Found by** a tester of the archive's fixes, on real processes.

**Cause.** [The earlier fix](backup-is-silent-after-a-restart.md) was in the conductor, and during a roll call there is none. The glance that is shown meanwhile was that of a run without a state.

**Fix.** That glance too says that the run has a state, if a last receipt does. At first that only brought a warning back, which is no fix. Now [`backup` fails](backup-passes-without-its-weights.md).

**Test.** `TestABackupFailsWithoutAnArchiveWhileItsCoordinatorAwaitsItsPeers`.

**Cost.** During a roll call no archive is heard, so `backup` fails and `status` misses the archive even if one runs and has the steps.
