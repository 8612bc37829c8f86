# A wild gradient counted beside one person's machines

**Fixed.** WRONG

**Found by** a model testing personal invites from outside.

**How it showed.** A run began with four machines of the organiser's, and one volunteer whose gradients were 100 times too large. He counted in 60 of 60 steps. With a shared invite he counted in one.

**Cause.** Two persons are a tie, which the step before breaks. Step 1 has none, so the larger size became the usual one.

**Fix.** While nothing is usual yet, and two persons have all the keys, each key speaks for itself. One person with many keys can thus set the first standard against one other, as before votes went by person.
A first try only broke the median's tie by keys. The spread still rested on two voices, so he counted in three steps.

**What remains.** A stage that begins with one machine of each has nothing to go by. The larger is then only named.

**Test.** `TestAWildGradientBesideOnePersonsMachinesDoesNotBecomeTheUsualOne`.
