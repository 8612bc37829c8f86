# An interrupt left a gathered gradient half summed

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** With a global batch, a script went on after Ctrl-C. Some parameters' gradients were then committed at 0.94 or 0.09 of their mean.

**Cause.** The sums were added to and divided one by one, as if nothing could come between.

**Fix.** They are for no step while they are being changed, so the next call drops them.

**Test.** Python: `test_an_interrupt_leaves_no_half_gathered_gradient`.

**Cost.** Such an interrupt loses the batches that the peer had gathered.
