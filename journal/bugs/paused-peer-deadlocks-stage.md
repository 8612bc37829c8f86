# A pause of a pipeline's peer left it and its trainer waiting for each other

**Fixed.** HANG

**Found by** the review of `394f3b0`.

A send that timed out was taken for done, with only a part sent.

**The fix.** A send waits as a read does: in ticks, asking for the peer's status. It goes on when the peer wakes, or raises `PeerGone`.

**Tests.** `test_an_answer_reaches_a_peer_that_is_paused_while_it_is_sent`.

**Cost.** None.
