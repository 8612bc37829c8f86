# A late peer that disputed a lone member's result aborted every step

**Fixed.** HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** A step had one member, and two late peers [attended](../269-waits-repairs-and-moves.md#attendants). One of them, hostile or with bad memory, contradicted both others. Every step aborted after 16 attempts.

**Cause.** A disputer is put out by dropping it, and an attendant is dropped already.

**Fix.** After three disputes a peer is no witness any more in that step, and after one in the next.

**Test.** `TestAWitnessThatAloneDisputesTheResultAbortsNoStep`.

**Cost.** A lone liar can be rid of a witness so, as it can by keeping the result from it. If a member and its only witness have different digests, nothing tells which is wrong, and the step still aborts.
