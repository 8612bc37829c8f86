# A round that has ended, and waits for another stage, misses an archive that starts meanwhile

**Fixed.** MINOR

**Found by** the simulator: `swarmweave lab sim --story states --heavy --seed 1470260 -v`.

**How it shows.** A stage of two ends the round of step 13 while no archive runs. The archive starts 0.4 s later, and catches up within two seconds.
The other stage of the pipeline takes 13 s more, and step 13 then commits on two disks, without a deposit. `states` 1500030 is alike, with an archive that is first heard 0.6 s after the round.

**Cause.** Whether a commit waits for the archive is settled when the stage's round ends, and is not looked at again while the receipt waits for the other stages.

**What it costs.** That one result is on the members' disks alone until the archive has fetched it after the commit, as it would be had the other stage been quick.

**Fix.** A commit that is held is asked the same question as one that is new, with its round's clock stopped. If it should now wait for an archive, it is withdrawn, as one is whose keeper has died.

The seed then met a second fault. An archive's fetch from a lone member that garbles kept starting over, which passed for progress, so each step waited to its last call. Only more bytes than before count now.

**Test.** `TestARoundThatWaitsForAnotherStageIsOfferedToAnArchiveThatHasComeMeanwhile`.
