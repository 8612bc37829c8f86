# A round that has ended, and waits for another stage, misses an archive that starts meanwhile

**Open.** MINOR

**Found by** the simulator: `swarmweave lab sim --story states --heavy --seed 1470260 -v`.

**How it shows.** A stage of two ends the round of step 13 while no archive runs. The archive starts 0.4 s later, and catches up within two seconds.
The other stage of the pipeline takes 13 s more, and step 13 then commits on two disks, without a deposit. `states` 1500030 is alike, with an archive that is first heard 0.6 s after the round.

**Cause.** Whether a commit waits for the archive is settled when the stage's round ends, and is not looked at again while the receipt waits for the other stages.

**What it costs.** That one result is on the members' disks alone until the archive has fetched it after the commit, as it would be had the other stage been quick.

**To try.** Offer the deposit for as long as the receipt is held, and let the commit wait for it within the deadline.

**Test**, expected to fail: `TestARoundThatWaitsForAnotherStageIsOfferedToAnArchiveThatHasComeMeanwhile`.
