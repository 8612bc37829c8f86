# A halt waited for good for a checkpoint that nobody was asked for, or that nobody could better

**Fixed.** HANG

**Found by** the simulator: `ties` 7074 and 703003948 with `--heavy --ahead --editions`, and `states --target --editions` 706003112 and, with `--heavy`, 706001131.

**Causes.** A key that had once failed to save was passed over until the next checkpoint, even if it was its stage's only member.
And where two lone members had each computed once, the one that could replay was waited for, though the other's failure kept the record from being bettered.
An archive's tie with a member that had since been revoked could be ended only by another step.
And only a step told a replica to replay whose save was ruled out by its sketch.

**Fix.** While the run rests, such a key is asked again after a time that doubles. Whether a second computation is to be had is asked of the whole pipeline.
An archive in a dispute is asked for its save, and a newcomer's like one bears it out once no member is left.
Where saves rule each other out of every team, their replicas replay, at intervals that double, and `status` names them.

**Tests.** The four seeds.

**Cost.** In a run that rests, a key that never saves delays a lone member's checkpoint again now and then.
