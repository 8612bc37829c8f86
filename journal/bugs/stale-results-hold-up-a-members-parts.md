# A member's parts waited behind the results of slices that it had lost

**Fixed.** PROMISE

**Found by** the simulator's sweep: `averaging` 8155002204 `--target --large`.

**How it showed.** An owner with a slow uplink had sent all its parts. Its slices were moved to gain time, so it had to send those too. None arrived for 3.5 s, and it was dropped.

**Cause.** Its sockets held seconds of results that nobody needed any more. Those were flushed only if its line had fallen, and not if it had been slow all along.

**Fix.** For 2 s after a full uplink has lost slices, its connections in which bytes have waited over 1.5 s are flushed, if it owes parts and is fast enough for the deadline.

**Test.** `TestResultsOfSlicesThatHaveMovedHoldUpNoParts`.

**Cost.** Those connections are dialled again.
