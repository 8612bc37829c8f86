# Microbatches

## The problem

In `pipeline-640`, 4,000 microbatches cross 8 stages and come back, on peers that differ tenfold in compute and a
hundredfold in uplink. With everybody busy that takes 25.4 s, and the averaging 5.3. We allow 1.4 times the sum,
43.0 s. Averaging really takes about 6.5, which leaves 36.5 s: 11 s for filling, draining and all idleness.

Three facts shape the design.

- A gradient must go back through the peers that hold its activations. So choosing a peer commits it to work that
  arrives up to ten seconds later.
- One edge between two peers carries a microbatch every second or two, and a slow peer needs 1.7 s for one.
- A backward pass cannot be taken out of a gradient again.

## Who gets the next microbatch

These three were set aside by argument, and never built.

- **Routes from the plan** need true speeds, and cannot go around a peer that slows down.
- **Credits on each edge** hold at least one microbatch an edge. At a slow peer with four edges that is 7 s of queue.
- **Asking for work** costs a round trip at each of seven boundaries, and a credit left with an idle sender is wasted.

We push instead. Every peer tells the few before it what it *holds* (taken, gradient not yet passed back), what of that
is still *queued*, and its rate: the less of what its timed trainer and its link can carry. When its uplink is free, a
sender picks the least `(1 + held + 3 x queued) / rate`. Holding counts the backward work that is yet to come. It
also grows when anything further on is slow, so nobody needs to know more than the next stage.

The coordinator deals to the first stage by the same rule, in the reports and orders that flow anyway, and keeps a
window of microbatches under way. It wires each boundary by laying the two stages side by side, each peer as wide as
its rate, twice in different orders. Peers behind NAT stand at opposite ends, so few pairs need a relay. The planner's
matched pairs are added. That gives about four neighbours on each side.

The core is pure, so we tuned it in made-up time, on the tests' links filled in from `pipeline-640`: true rates less
3%, no TCP. Each figure is the time for the microbatches alone, from one run. Differences under a second are noise.

| Change | s | Against | s |
| --- | --- | --- | --- |
| first try: queued counts once more, window 2, three layers | 37.0 | | |
| queued counts 3 more | 36.3 | 0 more | 37.3 |
| activations before gradients | 36.5 | gradients first | 38.0 |
| the same, under the later plan | 36.0 | gradients first until 80% are dealt | 37.0 |
| the last microbatches shun slow peers | 35.0 | they do not | 36.5 |
| window 2.3 | 35.0 | 1.7, and 3 | 36.2, 36.0 |
| two layers (2,377 edges) | 34.5 | three (3,160) | 35.8 |
| early stages get fewer peers ([14](14-measuring-the-pipeline.md)) | 35.5 | level stages | 36.3 |

I expected gradients first to win, as in one-forward-one-backward schedules. At best it tied. It starves the last stage at the start,
and gradients that wait for the end drain through all stages at once. The price is memory: a first-stage trainer
holds tens of microbatches. I also expected more edges to help. They did not, and each costs notes.

No setting got below 34.5 s. A trace of the last microbatch showed 3 s forward and 7 s back, most of it in queues:
stages that are nearly always busy have them.

## Counting once

A microbatch is in one place at a time. A sender may choose again only if the last chunk never left, or if the
receiver hands it back, as one does that has become twice as slow or has nowhere to send. Once the last chunk has left
for a peer that then falls silent, the microbatch is **lost**, and reported so: after 4 s if the coordinator misses
that peer too, and else after 10.

Running it again would need to know which later stages had counted it, from peers that may only be asleep. We did
not build that. The price is real: when 5% died 8 s into the simulated step, the first stage committed 3,341 and the
last 3,760, in 35.5 s.

Tickets belong to one life of each end, so a restarted peer is never sent what it may already have passed on. A new
coordinator cannot know what the old one dealt to a silent peer, so it dealt from a range of numbers of its own. It now [asks, or deals no more](bugs/microbatch-numbers-jump.md).
And no plan may replace one whose microbatches have begun.

1,000 seeded stories of twelve faults each passed. Of five bugs that we planted, the tests missed one: taking a
repeated parcel twice. Frames had never been more than 0.1 s late. Now one in fifty is up to 4 s late, and it is found.

## When to hand in

At first all stages handed in together, when the coordinator had seen the first stage's last gradient. I argued that
the step could end no sooner, as the first stage is last. That was wrong: stages take unequal times to average. In
`pipeline-640` the last stage is done 5 s before the first, and its 10 Mbit/s uplinks need 6.6 s against the first's 2.

Now a stage goes as soon as its peers have *settled* as many microbatches as the step has: finished, and the gradient
confirmed. Counting needs no snapshot of reports that are of different ages. If any was lost, or the conductor changed,
the count proves nothing, and all stages go together as before. Relays come from an edge's own two stages or earlier
ones, which are still at work. Single peers do not go early, since a round's deadline runs from its first hand-in.
