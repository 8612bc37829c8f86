# An honest member whose data changes at once can be suspended

**Open.** WRONG

**Found by** a model, while fixing [the joiner's case](an-honest-joiner-can-be-suspended.md). It is shown on the guard's core only.

**How it shows.** A member's gradients leap to over 5 times their usual size and stay there for 3 to 10 steps, as when it goes from prose to digits with large batches. It is told that it is suspended, and `status` says so.

**Cause.** That is the rule against noise and a wrong scale, which have the same size and agreement.

**Left to try.** The honest size falls as the model learns, but took from 4 to over 30 steps to. Noise that counts for 10 steps already costs 2% of a short run's loss.

**Test**, marked as expected to fail: `TestAMemberWhoseDataChangesAtOnceIsNotSuspended`.
