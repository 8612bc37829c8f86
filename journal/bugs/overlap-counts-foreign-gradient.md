# With overlap, a gradient on refused weights still counted

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

A replica that reloaded then handed in the gradient that it had computed on its old weights, with the sketch of the sound state.
The sum of gradients was kept whenever the replica stood at the expected step, however it had got there. The wrapper's
`load_state_dict` did not clear the sum of a global batch either.

**The fix.** `Replica` counts its loads. A sum belongs to one step and one load, and is dropped when either changes.

**Tests.** In `test_loads.py`: `test_with_overlap_a_gradient_on_loaded_weights_is_left_out`, `..._on_refused_weights_is_left_out` and
`test_a_resume_drops_the_batches_that_were_gathered_on_other_weights`. `test_every_mode.py` takes each mode through a reload, a restart and a sleep.

**Cost.** With overlap, a routine reload for rounding also costs that peer the batches that it had gathered.

**Attacked** by somebody else: a late peer that is given a state in place of a result drops its batches too, and rightly, as nobody has compared its weights.
`test_gathered_gradients_count_once_and_are_at_most_one_step_old` still expected those to count, and so failed in 10 runs of 24. It now hears of loads from the wrapped optimizer, and demands that
just the batches since the last one count.
