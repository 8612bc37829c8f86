# After a load, a fused optimizer paired its state with the wrong weights

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

A state was loaded contiguous, while `channels_last` weights kept their strides, and a fused kernel walks both in the order of memory.
A gradient with a layout of its own, or a layout changed after the wrapping, did the same. And torch's own load garbled strings in a state.

**The fix.** `checkpoint.place_state` gives each tensor its parameter's device and layout, at a load and whenever the model has moved. Gradients get that layout too.
Strings and containers do not pass through torch's cast.

**Tests.** `test_a_fused_optimizer_goes_on_after_a_load_in_any_layout`, `test_the_state_follows_a_model_that_gets_another_layout_after_the_wrapping`,
`test_strings_and_lists_in_a_state_are_loaded_as_they_were`.

**Cost.** None.
