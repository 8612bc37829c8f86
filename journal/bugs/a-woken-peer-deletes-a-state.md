# A peer that woke up deleted a state on old advice

**Fixed.** LOSS

**Found by** the simulator's sweep: `disks` 940361.

**How it showed.** A peer slept for 10 s while its old stage's other disks were wiped and the steps were given up. On waking it deleted its state of one of those steps, the last there was, where it should have set it aside.

**Cause.** An order that called the state spare had waited in its socket.

**Fix.** For a second after a sleep of more than 3 s, no order makes a state spare. Every later one repeats the advice if it still holds.

**Test.** `TestAPeerThatHasJustWokenDeletesNoStateOnAnOrdersWord`. It has not been run on real processes.

**Cost.** A spare state stays a second longer. An order that the network has held up is not recognised, and does no more than it would have done on time.
