# DiLoCo took an inner rate that the loop had changed

**Fixed.** WRONG

**Found by** a review of the Python client. A test then showed it.

**How it showed.** A loop set the inner optimizer's `lr`, or stepped its scheduler too. The peer went on with other settings than the recipe's, and its changes counted.

**Cause.** Only the outer optimizer's settings were compared between steps.

**Fix.** The inner one's are compared before each local step. A change is `WrongRecipe`, as with `Optimizer`.

**Tests.** Python: `test_an_inner_rate_that_the_loop_changes_is_refused`.

**Cost.** One comparison of the settings for each local step.
