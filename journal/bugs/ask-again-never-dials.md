# A trainer that asked again promptly never got its result

**Fixed.** HANG

**Found by** the review of `394f3b0`.

**How it showed.** Once a fetch had stalled for 20 s, each further call failed at once, though the holder was back.

**Cause.** The call gave up before it had the holders dialled, and yet it renewed the stalled fetch.

**Fix.** It dials first, and each call waits its own 20 s.

**Test.** `TestAskingAgainDialsTheHoldersAgain`.

**Cost.** A repeated call for a result that nobody gives takes 20 s, and no longer none.
