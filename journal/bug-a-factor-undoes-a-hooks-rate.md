# A rate that a step's hook sets is undone while the organiser's factor is not 1

**Open.** WRONG

**Found by** a tester of the clients, by reading. A test then showed it.

**How it showed.** Under a factor of 0.5, a hook set `lr` to 0.125. After the update it was as before. The replicas stay equal.

**Cause.** The rate is scaled around the whole step, hooks included, and then put back.

**Test.** Python: `test_the_rate_that_a_hook_sets_stays_beside_the_organisers_factor`, marked as expected to fail.

**Left.** To keep what the hook has set would leave the factor in a rate that it has multiplied. To scale inside the hooks would hide the factor from one that decays weights by the rate. Neither has been built. A scheduler has no such fault.
