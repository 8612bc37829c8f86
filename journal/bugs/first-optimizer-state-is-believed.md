# With `init --weights`, all but the weights of the first state rested on one seat's word

**Fixed.** SECURITY, WRONG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** The seat that made a stage's first state kept the organiser's weights, and added a momentum of its own. All others loaded it, and the first step then moved the weights wherever it liked.
It could as well choose the learning rate, the schedule, the sketches' tolerance, new adapters, and any tensor that [had no digest](first-weights-are-not-the-organisers.md).

**Cause.** Only a trainer can make a state from the organiser's file, and the others loaded all of that state.

**Fix.** They now take only what has been checked.

- The ledger also has digests of an export's optimizer tensors, and its other values. Every tensor has at least a digest in its own type. Subnormal values count as zero there, and all NaNs as one.
- The peer tells its trainer which tensors it has checked. The trainer loads those, and keeps its own settings and schedule, which are the recipe's.
- New adapters are random, and seeds may differ, so they cannot be compared. They must be like those that the trainer's own script made: zero or constant where those are, and otherwise of their size, within a factor of 4.
  After step 1 they must only be no larger, as a script may have loaded trained ones, unless its own are all 0 or all 1 (`test_adapters_that_begin_as_ones_must_be_so_after_the_first_step_too`).

A joiner recomputes the steps that one seat took alone, and so begins from the checked state. How far that reaches is [another matter](lone-replica-is-believed.md).

**Tests.** Python, in `test_first_weights.py`: `test_a_run_begins_with_no_optimizer_state_that_the_organiser_did_not_give`, `test_a_forged_beginning_moves_nobody_elses_weights`, and the three after them.

**Left.** The author chose which draw of that size the adapters are, until [a later fix](first-trainer-picks-the-adapters.md).
Runs that an older release created are as before.

**Cost.** About 70 bytes in the ledger for each of an export's optimizer tensors, new fields in two replies, and a pass over the trained weights at the wrapping if any are frozen.
A first trainer can no longer bring trained adapters beside the organiser's base: they belong in the file.

**Attacked** by somebody else, who found [three ways round the check](first-weights-slip-past-their-check.md), and that [some adapters fit no other base](adapters-of-another-base.md).
