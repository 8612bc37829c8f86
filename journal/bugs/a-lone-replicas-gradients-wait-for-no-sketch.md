# A lone replica's gradients count for 400 steps before a second machine checks its weights

**Open.** WRONG

**Found by** [reading](../603-attacking-the-arguments.md#a-lone-replica).

**How it shows.** A production stage has one member, and an archive that only stores. The member gets an update wrong, and again as it repeats it. Its later gradients are those of wrong weights, and stay in the model.

**To try.** Demand a second replica's sketch in each step. Such a stage would then need another volunteer, or the script in the archive.

**Test.** None.
