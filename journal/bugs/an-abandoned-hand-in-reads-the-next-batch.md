# A hand-in that was given up read the next batch's gradient

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** A peer was paused, its trainer's call ended by Ctrl-C or `PeerGone`, and the loop went on. In 6 of 12 steps the next batch, of 2 samples, committed with the first one's weight of 100.

**Cause.** A request names its file by a descriptor's number, which the next file got. The peer woke, and served the request that was still in its socket.

**Fix.** The number of a file that an unanswered request names is never used again. It is left open on `/dev/null`, which the peer refuses. That holds for states too, and with a peer of any release.

**Tests.** Python: `test_a_hand_in_that_was_given_up_cannot_read_the_next_ones_values`.

**Cost.** One descriptor for each call that is given up, and no memory. The peer may be left out of that step.

**What failed.** It left other clients as they were, until [the peer was fixed too](an-abandoned-call-is-still-served.md).
