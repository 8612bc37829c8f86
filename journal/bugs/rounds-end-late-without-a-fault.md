# Rounds end late beside slow joiners, and on an overloaded machine

**Open.** PROMISE

**Found by** a model reading [the project's records](../266-checking-the-poll.md) (K88, K89).

**How it shows.** One took 9.0 s for a deadline of 6, and some 17.5 s for a hard end of 14. Neither was measured again after [the deadline's new rule](../340-stragglers-and-repairs.md).

**Not tried yet.** Run the audit's `slow-joiners`, and see whom the round waits for.

**Test.** None.
