# A coordinator could not be retired once its address led to its successor

**Fixed.** STUCK

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A machine was set up again under another name. `retire` of the old one said for ever that it was running. So three machines had four votes, and the loss of any one stopped the run.

**Cause.** Whoever answered at an address was taken for the coordinator of that address.

**Fix.** The answer says who gives it. For the same reason, a coordinator that starts now counts each other's report once, and never its own.
Heartbeats say so too: the successor's had kept the old name standing by, and had counted twice towards a majority that misses its leader.

**Tests.** `TestRetiringACoordinatorWhoseAddressLeadsToItsSuccessor`, `TestACoordinatorIsNotHeardInTheHeartbeatsOfItsSuccessor`.

**Cost.** Protocol: an announcement's answer and a heartbeat have the address.
