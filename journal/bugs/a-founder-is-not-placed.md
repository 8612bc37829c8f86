# A founder got a torn reply, and was not placed

**Fixed.** FLAKY

**Found by** a model repeating `test_a_peer_that_turns_to_other_data_counts_in_every_step` on an overloaded machine. Another traced it, and got such a reply in 16 of 500 foundings.

**How it showed.** Four peers join a run without a recipe, and their trainers give one at once. One then waits 120 s for four peers in its stage, and sees three.

**Cause.** `CheckRecipe` read the recipe, and then the settings. If another's recipe was stored between the two, the reply had the vector's length and no recipe. `Optimizer` then left its spare blocks out, and was refused for the length of its vector.
Given such a reply, the test shows that very symptom. That the first failure had this cause is inferred, as its logs were gone.

**Fix.** The reply derives the settings from the recipe that it has read. It costs nothing.

**Test.** `TestAFounderIsToldOfOneRecipeThoughAnotherArrivesMeanwhile`.
