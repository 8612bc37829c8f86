# A second person's tiny gradient aborted every step

**Fixed.** HANG

**Found by** a model testing personal invites from outside.

**How it showed.** A run began with four machines of one person, and one of another whose gradients were 10,000 times too small. All 84 steps aborted.

**Cause.** Two persons tied on what is absurd, and only a step that has committed breaks such a tie.

**Fix.** While a stage has no scale and two persons have all its keys, each key speaks for itself, [as in the guard](a-wild-gradient-counts-beside-one-persons-machines.md). All 87 steps then committed.

**Test.** `TestKeysBreakAFirstStepsTieBetweenTwoPersons`.

**Cost.** One person with many keys sets the first scale against one other. From step 2 the two persons tie again, so `status` names the four sound machines as suspects for their larger size. They count in full.
