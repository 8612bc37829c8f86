# The last flow

**Problem.** A round ends with its slowest flow, and a stage has two thousand. We logged, twice a second, which flows
a late round was waiting for. The bulk of a second download took 7 s, and then one or two connections trickled on
for up to 3 s more, at 0.3 to 6 Mbit/s, between peers whose links were idle.

The test swarm is every eighth peer of `commonweal-640`: 80 peers, 50 MB, MTU 9000, on one machine of 8 cores. A 10 Mbit/s
peer is killed at 40 s, which is the worst moment: its contribution is not safe, and the round was about to end.
An undisturbed round takes 42.3 to 43.0 s, and the floor is 40.3. Each row adds to the one above.

| Change | Rounds with that death, s |
| --- | --- |
| before (deaths at 37 and 39 s) | 48.6, 50.3 |
| restart BBR when it withholds bytes (deaths at 37, 39 and 41 s) | 47.2, 48.9, 49.8 |
| means get a lead over results | 48.2, 48.6, 49.1, 49.2, 49.5 |
| smaller shares for weak owners | 47.2, 47.5, 47.9, **51.3** |
| stand-ins, restart by the planned rate, forget untested leaps | 47.7, 47.7, 47.7, 47.9 |

## Restarting BBR

The trickles ran at one or two packets a round trip, with nothing lost. BBR raises its estimate by a quarter in eight
round trips, and after heavy loss it can decide that the path is policed and not raise it at all for 48. We inferred
this from the rates and from the cure, and did not read BBR's state. Setting a socket's congestion control to another
and back makes BBR start again, by doubling, and costs no handshake. A lane does that, once a second at most, when the
kernel's own pace would keep its unsent bytes for over 200 ms, or is under half of what was planned.
The first rule alone missed a flow stuck at 6 Mbit/s: that is the 51.3 s.

## Smaller shares for weak owners

With the trickles gone, a repair was bound by the uplinks of 50 and 100 Mbit/s owners, for 5.6 s, while the gigabit
owners idled. [Spending the slack](02-spending-slack.md) had allowed an owner 1.25 times the slowest download to serve its
slice again, and downlinks are underestimated because plain rounds never fill them. It now allows 0.9 times that, or 1.1
times the least possible. The price is a largest share of 15% instead of 8.3%. Killing that owner at 25 s cost 43.6 s in
both runs, because it had an heir. We did not measure a largest owner that dies without one.

## Stand-ins

Tuning removes the causes that we know. A stand-in avoids the problem whatever its cause. Once some member has held the
whole result for 200 ms, each member that lacks some and receives less than half of what its link could bring is given
one: a fast holder, which sends the late owners' chunks from the other end. The first copy to arrive counts, and the
receiver takes them only from the peer that the conductor named. It needs no request and no new kind of frame.

We considered letting the receiver ask, as BitTorrent's endgame does. That costs a round trip more, and the answer would
not be paced. Parts have no stand-in, since only their sender has them.

## What is left

47.7 s is 40 s, 1.25 s to presume the death, 4.6 s for 50 MB through a 100 Mbit/s downlink, and about 1.8 s of round
trips, ramps and the commit.
