# A rate that a step's hook set was undone while the organiser's factor was not 1

**Fixed.** WRONG

**Found by** a tester of the clients, by reading. A test then showed it.

**How it showed.** Under a factor of 0.5, a hook set `lr` to 0.125. After the update it was as before. The replicas stayed equal.

**Cause.** The rate was scaled around the whole step, hooks included, and then put back.

**Fix.** It is scaled only between the hooks, so they lead it as they would without a factor. The number that they find remembers the factor through `+ - * / **`, and has it when it is given to a tensor.
So a hook that decays weights by the rate is scaled as before.

**What lost.** To keep what a hook has made of the scaled rate would put the factor into it again with every step.

**Test.** Python: `test_the_rate_that_a_hook_sets_stays_beside_the_organisers_factor`, `test_a_hook_leads_the_rate_as_it_would_without_a_factor` and `test_a_hook_that_decays_weights_by_the_rate_has_the_factor`.

**Cost.** A hook's own change to the weights no longer has the factor if the rate is a tensor, or went through `float`, `math` or numpy. A stage with hooks and a factor needs all its trainers on this release.
