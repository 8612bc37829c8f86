# A refused trainer is served once another edition is coming

**Fixed.** PROMISE

**Found by** a model reading [the project's records](../266-checking-the-poll.md) (K99).

**How it shows.** The audit's `editions-archive` saw its save taken too.

**Cause.** A peer whose trainer is refused leaves the run. It must return for the plan that takes a bad edition back, and did so by forgetting the refusal.

**Fix.** The peer returns, and the refusal stands until a recipe is accepted.

**Test.** `test_a_refused_trainer_stays_refused_while_an_edition_comes`.

**Cost.** None.
