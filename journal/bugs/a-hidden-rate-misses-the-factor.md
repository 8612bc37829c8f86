# An optimizer that stops reading its rate misses the organiser's factor

**Open.** WRONG

**Found by** a model reading [the project's records](an-unread-rate-misses-the-factor.md) (K39).

**How it shows.** The rehearsal sees it read `lr` in its first steps, or cannot copy it. So the factor scales a rate that is not used.

**Not tried yet.** Scale the change itself for every class that is not torch's. Replays of stored runs need the old rule.

**Test.** `test_the_factor_reaches_an_optimizer_that_stops_reading_its_rate` is expected to fail.
