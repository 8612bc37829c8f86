# Peers that returned to one slow replica each fetched everything from it

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

**How it showed.** Four peers returned to a stage whose last replica had 1.5 Mbit/s, and the pipeline stood for 75 to 96 s. With a target, five joiners that shared one uplink never got in at all.

**Cause.** Every fetcher took every result from that one holder, so the time grew with peers times steps.

**Fix.** A holder that keeps several fetchers waiting, and has under 10 Mbit/s for each, sends each chunk once and refers the others to the peer that got it.
That one serves it from its unfinished file. What it has not given in 1.5 s is asked of the holder again, and the digest checks it all as before.
The same case now took 36 s. `sim archive 48540056 --target`, on the build that it failed on and with this change from the end of its faults, passes.

**Tests.** Those of `internal/allreduce/member/share_test.go`.

**Cost.** Two more meanings of a fetch's frames. A fetcher that garbles costs the others one more fetch. Steps still abort while the others catch up, three in that run:
to let the idled replica work meanwhile [was worse](../97-the-seventh-audit.md#one-slow-replica-and-four-that-return).

**Attacked** by somebody else: a helper that has nine tenths and then dies, is slow or is never reached costs no more than none: `TestAHelperThatDiesOrIsSlowIsNoWorseThanNone`.
