# The imaginary part of a complex parameter was never trained

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

Its gradient was cast to float32 as it was packed. A complex activation between stages got no gradient at all.

**The fix.** A trained complex parameter is declined at the wrapping, with the way round: keep it real, and view it as complex. So are a sparse embedding, and a
parameter that only `DiLoCo`'s inner optimizer has, both of which failed only once the recipe was fixed. Complex activations now ask for their gradient.

**Tests.** `test_what_would_train_wrongly_or_fail_later_is_declined_before_it_is_the_recipe`.

**Cost.** Such a model must be rewritten.
