# Padding had an honest kernel outvoted

**Fixed.** CRASH

**Found by** a model testing the clients from outside.

**How it showed.** With left padding, a trainer with `eager` attention beside `sdpa` ones was stopped. Their true gradients were 2e-7 apart.

**Cause.** The probe judged padded places, which each kernel fills in its own way, and no loss reads.

**Fix.** The question's masks had no padding, which [hid a fault](a-kernel-that-ignores-padding-passes-the-probe.md). Now every place has something to attend to, and outputs at padded places are left out.

**Test.** `test_kernels_that_differ_only_at_padded_places_answer_alike`.

**Cost.** A mask that a module derives from its tokens keeps its padding.
