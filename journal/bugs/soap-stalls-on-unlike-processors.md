# SOAP and Shampoo stalled a run of unlike processors

**Fixed.** STALL

**Found by** a model trying what public reports describe, on real processes.

**How it showed.** Two sound volunteers committed step 1, and then aborted every step. No edition can change the class.

**Cause.** Eigenvectors amplify rounding beyond any tolerance, and the wrapping did not try that.

**Fix.** [It is rehearsed, and declined](../571-trying-an-optimizer.md). Of nine such classes in one package, one still passes.

**Test.** `test_so_is_an_update_that_amplifies_rounding`.
