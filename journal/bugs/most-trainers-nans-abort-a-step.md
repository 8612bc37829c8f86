# A NaN in most trainers' batches holds a step until its deadline, and aborts it

**Fixed.** PROMISE

**Found by** [the differential test](../375-a-differential-test.md), in 5 of 5 draws that were picked for three trainers, frequent NaNs and no fault.

**How it showed.** Two of three trainers have a NaN in the same step, and there is no global batch. All three wait for the deadline, by default two minutes. The step then aborts, and the third's sound batch is not trained on. The weights stay right.

**Cause.** A peer refuses a gradient with a NaN, and is dropped. Under half of the voters are left. With a global batch the client checks each batch first, and hands in a weight of 0, which counts as an answer.

**Tried, and taken back** (`04ad0800`). A voter whose own peer had refused its input counted as present. But a peer also refuses a short or unreadable file, so one member of eight could again commit alone.

**Fix.** When its peer refuses a gradient for a NaN, the PyTorch wrapper hands in a weight of 0, as the refusal advises any trainer to. So no step reads its gradient again, and a refused input is still no vote.
A pipeline's trainer does not, as other stages have counted its microbatches.

**Test.** `test_most_trainers_nans_cost_the_others_no_step`.

**Cost.** The receipt mostly shows a weight of 0, and only the trainer's log names the NaN.
