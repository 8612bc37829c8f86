# An archive could not fetch from another once the volunteers had left

**Fixed.** HANG

**Found by** a model testing archives from outside.

**How it showed.** A second archive returned after the run had paused, and fetched nothing. `status` describes the best archive, and so said that it was up to date.

**Cause.** It noted a holder's address only after asking somebody, and asked only those whose addresses it had.

**Fix.** An archive notes all holders' addresses with each advice.

**Test.** `TestAnArchiveCopiesFromAnotherWhenNoVolunteerIsLeft`.

**Cost.** None.
