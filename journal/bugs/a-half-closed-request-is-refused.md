# A client that closed its sending half was told that the peer was stopping

**Fixed.** PROMISE

**Found by** a model testing the connectors from outside.

The peer took the end of a request's input for a hang-up. So did a machine's team.

**The fix.** Both then wait until the connection can no longer be written to. On Windows it is as before.

**Test.** `test_a_client_that_has_closed_its_sending_half_is_answered`.

**Cost.** Such a client's real hang-up is noticed up to 50 ms late.
