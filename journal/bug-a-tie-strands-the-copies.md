# With large states, one faulty replica can stall four sound ones

**Open.** HANG

**How it shows.** `lab sim --story ties --target --heavy --seed 91660007`. Four replicas have copied one's state of step 6, and commit steps 7 to 13 together. That one, faulty since, then ties with them.
All load step 6 again, and are still stuck 90 s after the last fault. The true states of step 13 stay on their disks.

**Likely cause.** Copies of one replica's word [count as one voice](bug-lone-replica-is-believed.md), so they do not outvote it, and the tie takes their later states back. With large states the results since step 6 are gone.

**Not tried.** It was found too late. Replicas that have each computed on from a state that the other side shares are several voices about the steps since.
Whether revoking the faulty one ends the stall was not tried either.

**Test.** `TestOneFaultyReplicaStallsNoStageOfFourSoundOnes`.
