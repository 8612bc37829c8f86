# The judge: how a run is checked and scored

Every claim in this project rests on `swarmweave lab check`. It has to be independent of the system, hard to
fool, and quick enough to follow every run. It shares no code with the reducer or the slicing, and was written
from `docs/local-api.md` and the scenario format alone.

## The record holds seeds, not vectors

One run of `commonweal-640-small` hands in 152 GB, and `commonweal-640` 1.2 TB. So an input is a seed for a
counter-based generator (5.8 GB/s on one core), and the checker makes any 256 KiB block of it again on demand.
Its memory hardly depends on the vector: 1.3 MB a worker, plus 32 bytes a chunk. A trainer records only a hash of
the result that it read. That hash is xxHash and not the receipt's BLAKE3, because it is taken on the machine
that is being timed. The checker recomputes both, and each member's hand-in.

One stage-round of 80 members and 6.25 MB takes 94 ms on 8 cores of a busy machine (`BenchmarkStageRound`).
That extrapolates to 29 s for the 304 of `commonweal-640-small`.

A limit: sums in float64 that are rounded to float32 hide nearly every change of order within a group. A system
that summed in arrival order could pass a small run. Summing two groups as one is caught.

## The floor

The floor is a linear program with a few dozen variables and thousands of limits, one for each path. We solve
it by a dual simplex that keeps only its current corner and looks for the most broken limit: about 100 lines.
No library solver was tried; the reference script already is one. 80 peers that all differ, with every path
capped, take 7 ms; 640 take 3 s (`BenchmarkUnlikePeers`). Alike peers share a variable, so each scenario
below takes at most 0.05 s.

| Scenario | reference `floor.py`, s | `lab floor`, s |
| --- | --- | --- |
| campus-48 | 32.246 | 32.246 |
| cities-640 | 40.348 | 40.348 |
| commonweal-640-small | 5.288 | 5.288 |
| commonweal-640 | 40.288 | 40.288 |
| fast-16 | 2.226 | 2.226 |
| full-size-16 | 200.210 | 200.210 |
| mixed-64, mixed-64-faults | 5.890 | 5.890 |
| owner-dies, seven-deaths, volunteers-16 | 40.260 | 40.260 |
| pipeline-640 | 5.288 | 5.288 |
| stale-drop, stale-keep | 3.210 | 3.210 |

The pipeline floors agree too (23.238 s and 25.444 s). In many of these one slow uplink sets the floor, which
tests little. So we also compared 500 random swarms with stages, ports, NAT and weightless peers. 480 agreed
within 0.003%, and both refused 18. The other two have no weight at all, which only the lab refuses.

## Where the format leaves room, the system loses

**Eligibility**

- A crash is a violation, and excuses nobody. Only a fault in the scenario does.
- An able peer that never hands in is eligible, and so omitted: the system may be why it did not.
- Lateness is the scenario's `ready_after_s`, never the measured one, for the same reason.
- For a peer that is left out, the round ends at the decision. A fault after that excuses nothing. For a member
  it ends when the member has the result, or 5 s after the decision.
- A pause excuses only past 2.1 s, so that one of exactly 2 s stays a hiccup if the lab's timer is late.
- The link is followed through its changes, so a short throttle excuses nothing. One that is too slow for the
  deadline for more than 4 s does ([the audit](09-the-audit.md) says why). A shared port never does.
- The smaller side of a cut is excused only if the other holds a peer of its stage, or most coordinators.
  Sides are weighed in running processes.
- "Becomes able again" needs a kill, or a round in which the peer was unable. A pause between rounds is neither.
  After throttles, it is the first moment at which the link that failed the round is fast enough again.

**Floor.** A stage's own floor has a shared port to itself. The even spread takes only the step's eligible peers.

One reading favours the system. Of two equal sides of a cut, the one with more members in the receipt stays
eligible, because no system can know which side the scenario called `who`.

**Deadline.** The clock starts at the first valid hand-in by a peer that is not away, and not before the
previous step is decided. A member must have handed in within the deadline, plus 1 s for news to travel. The
first trainer must hear the decision 2 s after that, plus:

- for each retry, 5 s of detection and the floor of the members. That is an upper bound: the record does not
  show which bytes moved again, so a restart passes here and shows only in the ratio. The receipt's own count
  of attempts buys nothing, as each retry needs a fault or a dropped peer;
- the time without a quorum and 10 s more, and 10 s after any coordinator is lost. The record does not say
  which one led.

A peer that is left out, and still asks, must be told within 10 s.

## What we got wrong first

- A peer whose pause ended just after the next round began was eligible in that round at once, because a
  recovery after a round's start was taken for a fault yet to come.
- A joiner's hand-in went to stage 0, which is all that its status knew, and its `dropped` to its real stage.
  It would have seemed never told. Both were found by reading, before any real run.
- A cut's other side was looked for among the peers that handed in, so it could vanish. It now comes from the plan.
- A throttled peer was able again when the first of its throttles ended, even if another still held it to a trickle. So
  a harmless extra throttle made it eligible a round sooner. [A soak](18-what-the-soaks-found.md) showed that. Taking
  the last end instead would let a mild throttle that lasts excuse a peer for good, so the judge asks the link itself.
  An independent review accepted that.
  The soak's two throttles, on a swarm of six, gave three omissions with a floor of 40 s under a deadline of 10; now none.
  Of overlapping pauses and cuts it still takes the first end, which can only count against the system.

## Tests

A made-up sound run passes, with its averages computed a second time on whole vectors. Each planted record
in `internal/lab/check/check_test.go` must fail, and by the one rule that it names.
