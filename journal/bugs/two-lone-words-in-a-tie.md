# In a tie, the sound replica was given the faulty one's state

**Fixed.** WRONG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** `lab sim --story training --seed 8400477`. One replica trained alone, went wrong and moved away. Another recomputed the true weights and trained alone too. When they tied, both began again from the first one's state.

**Cause.** A tie spares one replica's word as far as all parties rest on it. A later word was taken to rest on every earlier one.

**Fix.** If two parties each rest on their own word, of different steps, neither is spared.

**Test.** `TestATieSparesNoWordIfBothSidesHaveTakenTheirOwn`.

**Cost.** If they cannot recompute from the last agreed state, such a tie waits for the organiser to revoke one side.
