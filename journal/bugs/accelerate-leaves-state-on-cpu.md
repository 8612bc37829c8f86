# With accelerate on a GPU, the optimizer's state stayed on the CPU

**Fixed.** CRASH

**Found by** the review of `394f3b0`.

`prepare` moves the model after the wrapping, which had loaded the state beside the weights as they then were. `DiLoCo` kept its starting weights there too.

**The fix.** Before each check and each update, a replica looks whether a parameter has another device or layout, and then moves the state. So does `DiLoCo` with its own.

**Tests.** `test_a_joiners_state_goes_where_accelerate_puts_the_model`, `test_accelerate_can_move_a_model_with_local_steps`. The meta device stands in for the GPU.

**Cost.** None.
