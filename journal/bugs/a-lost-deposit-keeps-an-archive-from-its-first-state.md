# A deposit that nobody had kept an archive from its first state, and the run stood still

**Fixed.** HANG

**Found by** the simulator: `states --heavy --target` 801017687.

**How it showed.** One stage of a pipeline offered its first result to the archive, and its holders lost their disks. Another stage waited for the archive to catch up, for good.

**Cause.** A large state is not fetched while any deposit is. That offer stood until all stages had ended their rounds, and the other stage's round waited for the state.

**Fix.** A stage's first state yields to no deposit.

**Tried.** Yielding to no deposit that is stuck, and the same rule for all custodians: each broke a test of what goes first on a slow link.

**Test.** `TestAnArchivesFirstStateWaitsForNoDeposit`.

**Cost.** A new archive's first states share its link with deposits.
