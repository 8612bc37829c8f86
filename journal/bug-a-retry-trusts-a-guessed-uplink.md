# A retry can give slices to an owner whose uplink was only guessed, and end late

**Open.** PROMISE

**Found by** the simulator's sweep: `averaging` 21097 `--target --large`.

**How it shows.** The straggler is dropped on time, after 4.03 s of 4. The retry then takes more than the 2.5 s that the simulator allows. The average is right, and the hard end holds.

**Cause.** Some of the straggler's slices go to an owner whose uplink has never been full. It is guessed to be 40 times as fast as it is, and needs about 2.7 s for its share.

**What failed.** A repair after the deadline counted an uplink that had never been full only for what it had carried. This seed then ended 2.1 s late and passed, but others ended later, as fast links that had had little to do were shunned.
Of 2,400 fresh seeds, 13 rounds were over 2 s late with it, and 12 without. It was not kept. Counting twice what had been carried did not mend even this seed.

**Test.** `TestARetryOnAnUplinkThatWasNeverFullEndsInTime` is expected to fail.
