# One key that kept leaving and coming back made a plan each time

**Fixed.** SECURITY

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** Found while attacking three coordinators for a minute. A key that left and said hello again every 0.6 s had 200 plans stored, and every peer was sent each. Rounds went on.

**Cause.** Nothing bounded how often one key could change who is present.

**Fix.** A key is placed at once eight times, and then once in 5 s. The count is the key's, whatever its life.

**Test.** conductor: `TestAKeyThatComesAndGoesMakesFewPlans`.

**Cost.** A peer that has left and come back eight times in quick succession waits up to 5 s for its next seat.
