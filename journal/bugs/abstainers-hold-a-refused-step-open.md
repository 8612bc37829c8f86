# Beside weightless founders, a refused step waited for its whole deadline

**Fixed.** PROMISE

**Found by** a model testing plain averages from outside.

**How it showed.** One trainer had a NaN in step 3, beside two peers that had only ever handed in a weight of 0. The step aborted at its deadline, not after 3 s.

**Cause.** Since `47941947` such founders abstain in `Shortfall`, but `IsMostlyRefused` still counted them.

**Fix.** Both count the same `electorate`.

**Test.** `TestAbstainersHoldNoRefusedStepOpen`.

**Cost.** That trainer has 3 s to bring another input, as it has when alone.
