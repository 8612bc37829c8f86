# A retry could give slices to an owner whose uplink was only guessed, and end late

**Fixed.** PROMISE

**Found by** the simulator's sweep: `averaging` 21097 `--target --large`.

**How it showed.** The straggler is dropped on time, after 4.03 s of 4. The retry then takes more than the 2.5 s that the simulator allows. The average is right, and the hard end holds.

**Cause.** Some of the straggler's slices go to an owner whose uplink has never been full. It is guessed to be 40 times as fast as it is, and needs about 2.7 s for its share.

**Fix.** A round that still waits for a hand-in after half of its deadline probes the uplinks that have never been full, as they are idle then. It does not while the late peer is catching up.

**Cost.** Filler in such rounds, at first every 30 s and then every 5 minutes, until each uplink has been full once. The gain is small: of 8,000 seeds, 80 rounds end over 2 s late, where 81 did. The rest are [the cost of repairs](repairs-run-past-the-deadline.md).
An owner that dies without such a wait can still leave its slices to a guessed uplink.

**What failed.** A repair after the deadline counted an uplink that had never been full only for what it had carried. This seed then ended 2.1 s late and passed, but others ended later, as fast links that had had little to do were shunned.
Of 2,400 fresh seeds, 13 rounds were over 2 s late with it, and 12 without. It was not kept. Counting twice what had been carried did not mend even this seed.

**Test.** `TestARetryOnAnUplinkThatWasNeverFullEndsInTime`.
