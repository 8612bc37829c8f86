# A stage in bfloat16 lost most of many microbatches

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** A peer with 2,000 microbatches committed a gradient that was 62% off, with the full weight.

**Cause.** They were summed in the parameters' type. Beyond some hundreds, an addend is less than the sum's last bit.

**Fix.** Gradients of 16 bits are summed in float32.

**Test.** Python: `test_a_stage_in_16_bits_loses_none_of_many_microbatches`.

**Cost.** Four more bytes for each such trained value during a step, and one more pass over them for each microbatch.
