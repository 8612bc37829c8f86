# A killed trainer's forked workers kept its peer in the run

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

A forked child inherited the pipe whose end tells the peer to leave, and the sockets of calls under way. A child that exited normally even stopped its parent's peer.

**The fix.** A child closes those as it is forked, and never stops a daemon that it did not start.

**Tests.** `test_a_peer_leaves_with_its_trainer_whatever_that_has_forked`.

**Cost.** None.
