# Seeing it

Until now, the way to learn why a round was slow was to read the conductor's log. An organiser needs two answers in
one look: is the run healthy, and who or what sets its pace? Watching must not slow what it watches.

## Glances, not events

The conductor could have announced each drop, repair and move. That would put calls all through the most delicate code
there is. Instead it has one read-only method, `Glance`, that copies its state out, and the watcher finds events by
comparing two glances. Outcomes come from the ledger, so the page never shows a commit that was not stored. The price is
resolution: a repair is placed to the nearest glance, and two between glances show as one.

A glance holds the conductor's lock, so the interval grows with the swarm: 0.75 ms a peer, and at least 250 ms.
Everything else, the solver for the floor included, runs outside that lock, and readers of the page never take it.

| Peers | Interval | Lock held | Of the time | On the wire | Recording it | A full record |
| --- | --- | --- | --- | --- | --- | --- |
| 640 | 0.48 s | 0.62 ms | 0.13% | 54 KB | 0.57 ms | 15 MB |
| about 10,000 | 7.7 s | 21 ms | 0.28% | 900 KB | 6.9 ms | 40 MB |

These are `BenchmarkGlance` and `BenchmarkRecord`, once each, on a shared machine. Rounds were not timed with and
without the watcher: their noise is far above 0.13%.

**Every coordinator keeps its own record**, from glances that it fetches from the leader (about 0.9 Mbit/s each, at any
size). Passing requests on to the leader would have been less code, but the history would then vanish in a takeover,
which is just when someone looks. In the 640-peer run below the leader was killed in step 9, and the saved page has
all 112 rounds.

A peer pays only if someone looks. Over a minute, an idle one took 0.16% of a core and 31 MB; its partner, with the
progress line and `--metrics`, 0.24% and 32 MB.

## The floor, and what the first runs corrected

The lab knows the true links, so it can mark the page's floor. Estimated over true, by stage-round:

| Run | Rounds | Least | Median | Most |
| --- | --- | --- | --- | --- |
| `stages`, first version | 24 | 0.72 | 1.03 | 7.52 |
| `commonweal-640-small`, 14 steps, with its faults brought forward | 112 | 0.94 | 1.00 | 1.19 |
| `stale-drop`, on an overloaded machine | 16 | 1.02 | 1.08 | 1.95 |
| `pipeline-faults` | 30 | 0.77 | 0.84 | 1.95 |
| `stages`, last version | 24 | 0.85 | 0.96 | 2.56 |

- The 7.52 was a wrong guess. I counted a late hand-in in the floor, as the lab does. But a peer that restarts hands in
  again, late, so a round of 11.4 s that had lost a site showed as 1.09 times its floor, and "waited for a trainer".
  Now the floor is links only, and a late trainer shows above it, by its *first* hand-in.
- The 0.72 came in a round in which links of 20 Mbit/s were shown above 30. A gauge that is probing believes more than it has seen,
  so a link that has ever been full is now shown at what it has proved.
- What is left at the top is honest, but is the conductor's view: `stale-drop` shows a link that has recovered at 64
  of its 400 Mbit/s, because that is what the rounds were paced by. And the lab's floor may spread peers over the stages
  afresh, where the page's takes the plan as given.
- The short rounds of `pipeline-faults` read low because the page leaves out round trips. That is why the verdict wants a
  wait to be 2 s above the floor, as well as 1.5 times.

The page's wait was shorter than the trainers' by a median of 0.15 to 0.5 s, which is the hand-in and the delivery.

## Who sets the pace

The first rule named the link that needs longest. That is right for a plain round, and a slander otherwise. So the link
is named only if it explains the wait; if not, the page tries a late trainer, a takeover and a repair, and
at last says that it was **not** the links. Of the 112 rounds at 640 peers it blamed an uplink in 71, a trainer in 20, a
repair in 9, the takeover in 6, and nothing in 6. No trainer of that scenario dawdles; but the machine was 82% busy, and
the timelines do show hand-ins a second or two late.

Reading real pages found the rest: a newcomer's cautious first guess was shown as its stage's slowest link; a shared port
was told that it needed the time "for its own vector"; and a stage whose slices were balanced was all orange, like a fault.

That run's takeover showed as "Stalled" for a moment. The likely cause is that the watcher read the ledger in its own
loop, where a read can wait 3 s. Reading is now done beside the loop, and the verdict waits longer. The 640-peer run
was not repeated after these corrections.

## The page

It is plain JavaScript, so that building needs only Go. Peers choose their names, and trainers the text of a refusal, so
text only ever becomes a text node, under a policy that lets no other script run; terminals get it without control characters.

A timeline has 80 lanes of 64 figures each way. They are painted as one small picture, not as 10,000 elements. At 640
peers, redrawing a view of the saved page (3.5 MB) took 11 to 25 ms; live, beside the whole swarm, 24 to 57 ms.

The TCP port is a proxy in front of the coordinator's socket, which passes on only the page. That one piece also answers
`/healthz` while the coordinator waits for a majority, and lets the lab show a coordinator that is inside a namespace. It
is PORT+2, which was reserved and unused, so coordinators on one machine do not collide.

## The doctor

It times the link against a coordinator, the only machine that a newcomer can count on. That is traffic which a
coordinator otherwise never carries, so it is bounded: enrolled peers only, one at a time, 200 Mbit/s, and after the
first ten, one direction in 30 s. Through `tc tbf`, with no delay, it read 8.4/95, 1.9/15 and 47/47 Mbit/s for links of
10/100, 2/16 and 50/50. It was not tried on a long path, where gRPC's window bounds it and it says "at least".
