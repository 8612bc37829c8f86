# A lone replica's gradients count for 400 steps before a second machine checks its weights

**Open.** WRONG

**Found by** [reading](../603-attacking-the-arguments.md#a-lone-replica).

**How it shows.** A production stage has one member, and an archive that only stores. The member gets an update wrong, and again as it repeats it. Its later gradients are those of wrong weights, and stay in the model.

[Storms](../601-the-storms-of-protocol-10.md) then showed it on real processes, for 56 steps. **The archive's script narrows it, and does not end it.** A step waits for the sketch of a volunteer that follows, but
`countVotes` takes the script's only if it is there in time. In `state-noise` 60153, step 28 reached its trainer 76 ms after the script had made the true state, and counted a gradient of wrong weights. Step 29 aborted, and the run paused.

**To try.** Have a lone member's step wait for the script as it does for a follower. Then demand a second replica's sketch in each step. Such a stage would need another volunteer, or the script in the archive.

**Test.** None.
