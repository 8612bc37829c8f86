# LayerDrop could skip the start or the end of a stage

**Fixed.** WRONG

**Found by** a tester of the clients, by reading. A test showed that `cut` took such a model.

**How it showed.** A model such as OPT with `layerdrop` above 0 passes over layers at random while it trains. If that is the first of a stage, the stage ignores its input; if it is the next after its last, it does not stop.

**Cause.** `cut` takes over in the place of a layer, and checks the stages only without dropout.

**Fix.** `cut` declines such a model, and says that `layerdrop` must be 0.

**Test.** Python: `test_a_model_that_skips_layers_at_random_is_refused`.

**Cost.** Such a model needs stages that are written by hand.
