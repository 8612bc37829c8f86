# A probe's made-up gradient counted

**Fixed.** WRONG

**Found by** a model testing pipelines from outside.

**How it showed.** With no fault, step 1 committed a gradient that was off by 1,977 times its size, for a trained weight that the module used and had not registered.

**Cause.** The probe set aside the gradients of the module's own parameters, and no others.

**Fix.** It sets aside those of all trained weights. It cannot make such a weight up, so that trainer warns that it cannot be compared.

**Test.** `test_a_probe_leaves_nothing_in_the_sum_of_a_weight_that_the_module_has_not_registered`.
