# A rare hidden draw could spoil a repaired microbatch

**Fixed.** WRONG ANSWER

**Found by** the argument of [740](../740-a-repeated-pass-proves-itself.md#what-holds). It has not been shown in a run.

**How it would show.** One microbatch counts with the gradient that was made for another output. All of these must hold:

- The module draws from a generator that is neither a global one of torch, Python or numpy, nor an attribute of a module.
- No pass that the lost worker or the repairer made twice has shown that. They do so with their first, and one in 100.
- The draw struck this microbatch at either of them, and it is repaired.
- The output's sketch moved by under 0.1%, or 2% in 16 bits, or 10% with overlap. [A sketch can understate a move](../835-a-second-reading.md#hidden-draws) that lies in few values.

Dropout that moved an output by 8% made the weights' gradient [up to 60% wrong](../761-parcels-on-disk.md#dropout-still-takes-a-whole-trip).

**Fix.** [A pass that is made again must have the same bits](../905-the-same-bits-or-a-whole-trip.md), unless its script promises that it hides no draw.

**Tests.** `test_a_repair_takes_no_gradient_of_an_output_that_a_hidden_draw_has_changed`, `test_with_overlap_no_pass_is_repeatable_without_the_scripts_word`, and `test_a_microbatch_does_not_count_if_a_hidden_draw_has_moved_a_bit_of_it_when_it_is_computed_again`.
