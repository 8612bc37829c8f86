# A retry can give slices to an owner whose uplink was only guessed, and end late

**Open.** PROMISE

**Found by** the simulator's sweep: `averaging` 21097 `--target --large`.

**How it shows.** The straggler is dropped on time, after 4.03 s of 4. The retry then takes more than the 2.5 s that the simulator allows. The average is right, and the hard end holds.

**Cause.** Some of the straggler's slices go to an owner whose uplink has never been full. It is guessed to be 40 times as fast as it is, and needs about 2.7 s for its share.

**What is left to try.** Nothing was built. A repair could count only on rates that links have proven, but would then shun every fast link that has had little to do.

**Test.** `TestARetryOnAnUplinkThatWasNeverFullEndsInTime` is expected to fail.
