# The wildest gradient was never suspended

**Fixed.** PROMISE

**Found** by a model testing `volunteer` from outside.

**It showed** with a loss scaled by 65,536. Every step needed a second attempt, while `status` said healthy.

**Cause.** Admission dropped the hand-in as absurd before the guard saw it.

**Fix.** Being left out is an alarm, unless most of the stage is: then the model has blown up, and nobody is to blame.

**Test.** `TestAbsurdHandInsSuspendTheirPeersUnlessMostAreSo`, and `test_a_peer_whose_gradients_are_absurd_is_suspended`.

**Cost.** The organiser must reinstate such a peer once it is mended.
