# A custodian that was moved deleted results which its old stage needed

**Fixed.** PROMISE

**Found by** the simulator: `states --heavy --target` 8104345. Two other disks still had the result there.

**Cause.** A peer keeps results by the lowest floor of the stages in which the registrar has seen it compute, or hold a state. This one had only fetched results, as no state was to be had. After the move it went by its new stage's floor.

**Fix.** The shelf knows the stage of each result that it has fetched, and keeps it until that stage's floor has passed it.

**Test.** That seed, in `TestSeedsThatHaveFoundFaultsOfCheckpointsPass`.
