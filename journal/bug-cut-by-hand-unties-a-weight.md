# A cut by hand untied a weight unseen

**Fixed.** WRONG

Without `Part(model=...)` nothing saw that two stages each trained a copy of one weight.

**The fix.** `Stage` notes the modules that `build` puts together, and checks each such model as if it had been passed. The run's first trainer also refuses a tensor
that is in two of its stages. A model that `build` copies or unpickles still needs `model=`.

**Tests.** `test_a_cut_by_hand_that_unties_a_weight_is_refused_without_the_whole_model_too`.

**Cost.** Importing `swarmweave.torch` registers one hook on the making of modules. A whole model stays in memory until `build` returns.
