# Strangers, hostile members and home routers

## The problem

Connections were authenticated, and that was taken for safety. Reading the code as an attacker found these:

- Any member could send any chunk of the result, and the first to arrive stood. The tag is no secret.
- A new conductor took over whatever schedule a peer showed it, drops and weights included.
- 256 idle connections shut a peer's port to everyone. A coordinator had no limit at all.
- One 16 kB frame made a pipeline station set a whole activation aside, any number of times.
- Nothing called the ledger's `Revoke`. Fetches ignored the volunteer's speed limits.

[The threat model](../docs/threat-model.md) says what holds now, and what does not.

## Who may give a result

Repair depends on hearsay: when a slice moves, members pass finished chunks to its new owner. Signing each chunk would
keep that and stop forgery, at a signature check for every 16 kB; I did not try it. Letting the receiver guess whether a
repair is on fails when it has missed a schedule. So the conductor lists the chunks that have changed hands, and only
those may come from anyone. A frame that is not borne out waits with the early ones, in case its schedule is late.
On 20,000 simulated seeds, before and after: no failure, 248,373 and 248,327 commits, 3,217 and 3,215 aborts.

## A norm that nobody sees

No peer sees all of another's vector. If each owner only held its own slice to the bound, 64 owners would pass eight
times the norm. So owners report sums of squares, and the conductor adds them up before it commits. They count only
chunks that they now own, so a move can hide a chunk but never count it twice: a clipped gradient is never convicted.
What is hidden, and an owner's own lies, are caught by every member measuring the result.

That gave owners a new weapon: one false report could drop a whole stage. Now one witness alone is good against one
member a step, and the second time it is dropped itself. Clipping each part to its share of the bound would need no
witnesses, but it would change honest averages.

## Floods

Refusing newcomers when full hands the port to whoever came first. Evicting the oldest would let 10,000 honest peers
throw each other out in mid-handshake. So the address with the most connections gives way, and among equals a handshake
has 2 s. Under 600 idle connections a peer held 275 descriptors, and under 3,100 a coordinator held 2,323.

gRPC can refuse a call before it reads it, but (in its source) never cancels that call's timer. We hang up instead.

## Routers

`libp2p/go-nat` does both protocols in one call. Its source shows that with NAT-PMP it ignores the port that was
granted, and never gives one back. So we use the two libraries under it. There is no PCP. A peer asks only when a
coordinator has seen it under another address than its own, and never on loopback, so the lab sends nothing.
The tests put a real peer behind a fake router, in namespaces with no way out. **No real router has been tried.**

After a pause and a new public address, the peer had a port again 0.3 s after waking, also once after 45 s asleep. That
router reset the old connections; one that drops them silently should cost the line's 4 s of patience more.

## Measured

From `revoke` being started to the peer's exit and its connection closed: 0.09 to 0.27 s in four runs (0.76 s under QEMU), on loopback with
one coordinator.

`fast-16`, 10 rounds a run, on a machine with 49 to 88% of its cores busy. Median wait in seconds, two runs each:

| Change | Before | After |
| --- | --- | --- |
| Versions, revocation, lobbies and call limits | 3.15, 2.99 | 2.99, 3.05 |
| Hearsay, bounds (off), disk and speed limits (off) | 3.05, 3.06 | 2.98, 2.97 |
| **Turning `--max-norm` on** | 2.98, 2.97 | 3.08, 3.13 |
| The same, later, with a peer's own check on several cores | 2.93, 3.04 | 3.19, 3.04 |

So the defaults cost nothing that shows. **A bound on norms costs about 4%** of such a short round, and 0.02 to 0.05 of a core.
I guessed that the serial check at the hand-in was the cause. Spreading it gained nothing that shows.

## What failed

- Every attack was refused the first time that its test ran, which proved little. Taking ten defences out, one at a
  time, left three tests passing. The oversized frame was also malformed; the flood left gaps; and with three peers a
  revoked one was dropped anyway, for want of three disks. All ten now fail without their defence.
- I reckoned that 8 vectors of disk would do. With bfloat16 a test ran out: decoded results take 4 more.
- With the arm64 build under QEMU, all tests at once on a starved machine, some swarms took 25 to 42 s for each round of
  131 kB and did not recover. No average was wrong, but `TestAGradientOverTheBound` failed in both such runs (the one
  that I looked into, by running out of time); run beside one other, it passed. Rounds were as slow without the new speed
  limits. That fits a gauge that fell to its floor of 64 kbit/s and never rose. It is not fixed.
