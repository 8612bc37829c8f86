# One key, even a revoked one, took gigabytes of a coordinator's memory

**Fixed.** SECURITY, CRASH

**Found by** the review of `394f3b0`.

**How it showed.** Reports or recipes of 1 MB of empty sub-messages took a coordinator to 2 GB in under 3 s.

**Cause.** Only the encoded size was bounded. A key paid for a message, and a revoked one was refused, only once it was decoded. The conductor kept the whole last report of nine lives.

**Fix.** Every message of every call is read as bytes, paid for, and rebuilt by `transport/door` before it is decoded. Each list has a length, each part costs at least 16 bytes of the key's
allowance, and a message of over 131,072 parts or 8 levels is refused. A revoked key's connections are closed at once. From then on it waits in the lobby like a stranger, and its calls are refused unread.
Of an earlier life, only its number is kept.

**Tests.** outside: `TestEmptyPartsTakeLittleOfACoordinatorsMemory`; control: `TestABarredKeyLosesItsCallsAndIsToldWhy`; door: `TestTooManyPartsOrTooDeep`, `TestTheLargestHonestMessagesMeetNoLimit`.

**At size.** `scripts/benchmarks/crowd 2500 2 8` has stages of 1,250. No message lost a field, the largest had 63 kB, and no key used half of its allowance.
With these attacks, those with certificates and those with hellos all kept up for a minute against three coordinators, 101 steps committed with the right bytes, and none held over 373 MB.

**Cost.** Two more passes over each message: in that crowd the leader used 1.75 cores, against 1.74 before (one run each, on a busy machine). A revoked peer dials once more to learn why it is out.

**Attacked** by somebody else: every report of the simulator's tests was put through the door, and none was cut.
