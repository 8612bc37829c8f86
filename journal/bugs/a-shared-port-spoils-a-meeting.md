# On a busy machine, peers behind routers failed to meet

**Fixed.** FLAKY

**Found by** a run of the suite beside other load: `TestTwoPeersThatMeetNeedTheBoardNoMore`, "the routers allow no direct connection". Four loops of it at once each failed within 35 runs.

**Cause.** A peer dials the board, and then listens and dials on that connection's port. The system picked the port as it connected, and may then take one that a connection to another address has. That one does not allow sharing, so both calls failed with "address already in use". The peer's bytes then went by the relay.

**Fix.** `DialToShare` binds before it connects, which gets it a port of its own. The four loops then passed 1,465 runs of 1,465.

**Test.** `TestAPortToShareIsNoOtherConnections`.

**Cost.** None.
