# The rewind that `status` advised kept faulty steps

**Fixed.** WRONG

**Found by** a model whose volunteer gave -4 times its gradient.

**How it showed.** `status` had held that volunteer's steps against it since step 22, and said to rewind to 32.

**Cause.** The advice went by the last step at which the loss was low, and a loss can fall for a while beside a fault.

**Fix.** It goes back before the first step that is held against any of the suspects. `status` also names the later step, which will do if none is at fault. It costs nothing.

**Tests.** `TestTheLastGoodStepIsJustBeforeAFaultThatTheLossShowsLater`, `TestALossThatKeepsRisingBesideASuspectIsHarm`.
