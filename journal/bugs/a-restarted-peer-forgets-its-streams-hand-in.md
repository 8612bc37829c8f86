# A step's samples were trained twice after a restart between its upload and its commit

**Fixed.** WRONG

**Found by** a model testing the connectors from outside.

**How it showed.** A peer and its trainer restarted while their step waited for a slow member. It committed with the old hand-in, and 14 of its 16 samples were trained again.

**Cause.** The open step's mark was kept only if the peer said that it had handed in, which a restarted one has forgotten.

**Fix.** It is given up only if the peer is ready, and knows that nobody has begun that step.

**Test.** `test_a_place_is_that_of_the_steps_in_the_model`.

**Cost.** Such a restart may skip up to one hand-in's samples that did not count.
