# A refused change came back through the inner momentum

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** With local steps and an inner SGD with momentum, one corrupt batch was refused in six outer steps. In the seventh it had shrunk to just under the limit, counted, and took the loss from 0.05 to 94,000.

**Cause.** The inner optimizer was renewed only after a load, or if it was not finite. A peer whose change is refused replays that step, and loads nothing.

**Fix.** It is also renewed when a receipt drops its peer as `bad_input`. A peer that is merely late keeps its moments.

**Test.** Python: `test_a_refused_change_does_not_come_back_through_the_inner_momentum`.

**Cost.** That peer's inner optimizer starts anew. A first step that is split in halves names nobody, and took [another fix](a-split-step-keeps-the-spike.md).
