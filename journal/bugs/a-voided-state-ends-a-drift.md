# A state that a tie had taken back was given to end a drift

**Fixed.** WRONG

**Found by** a tester of ties and states, on real processes.

**How it showed.** After a tie, `catch_up` gave the sound replica one of the faulty one's states. The next call replaced it, and no hand-in on it was seen.

**Cause.** Once the fetch that ends a drift had begun, neither the conductor nor the peer asked again whether its state still counted.

**Fix.** Both do now.

**Test.** `TestAStateThatATieHasTakenBackEndsNoDrift`.

**Cost.** None.
