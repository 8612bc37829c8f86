# Absurd contributions, and steps with too little weight

## The problem

`--max-norm` and `--max-weight` were off unless given, and an organiser cannot know good values before the run. So one
member's 3e38, or a weight of 1e15, became the average. And with every uplink throttled below what the deadline needs, the
conductor dropped peers until one was left, which has nothing to send. That step committed after 8 s, and the next after
0.08 s, with one member of six.

The rules are in [`admission`](../internal/allreduce/admission), and [the protocol](../docs/protocol.md#who-counts) states them.

## Absurd beside what?

`scripts/experiments/gradient_norms.py` (last in `9f8a26ab`) trains with six peers, on batches of 1, 1, 2, 4, 16 and 32. Each cell is the largest honest
norm of the run, as a multiple of one candidate for the usual norm. The transformer is that of `examples/`, for 400
steps. There is one seed, and no clipping.

| The usual norm is | Transformer | With a junk document every 20 steps | At 33 times the learning rate | A classifier that learns its data by heart |
| --- | --- | --- | --- | --- |
| the step's smallest | 13 | 67 | 121 | 2e20 |
| the step's median | 6.7 | 27 | 66 | 3e7 |
| that, or the last step's if larger | 6.0 | 27 | 66 | 5,000 |
| **that, or the largest so far** | 4.6 | 16 | 5.9 | 7.2 |
| the same, in a stage of two (batches of 1 and 32) | 6.5 | 15 | 6.5 | 10 |

The step's median is the obvious choice, and the last column refutes it. Once most samples are learnt, their gradients
vanish, and the one peer that still has something to teach is millions of times above the rest. Its gradient is no larger
than those early in the run. So each receipt carries the largest median so far, which a new conductor also inherits.
It at most doubles in a step, so that one wild step does not end the protection.

The limit is 1,000 times that: 60 times above the worst honest cell, and 65 times below a forgotten loss scale of 65,536.
These models are small, and a large one may spike more. The price of the memory is that a late mistake is measured against
early gradients. Weights have a limit of 100,000, which is not measured: one short sequence beside a million tokens
comes near it, and a heavy but honest gradient does little harm.

- **Ties** go to the smaller half. So one of two, or half of a stage, is left out. In the very first step, that also lets
  a tiny norm or weight put out its honest partner, and go on doing so; the partner is told why.
- **A majority, or a lone member,** sets the scale. Holding it to earlier steps would stop a run for good whose trainers all
  change their loss. One limit holds even so: a norm of 2^64, whose square overflows float32.
- **Zero** norms and weights are no part of a median.
- **Norms are the senders' own.** They come from the pass that already looks for NaN. Owners' measurements would catch a
  liar too, but cost [4% of a short round](24-hostile-members.md), and come only at its end.

A member that is left out also loses its slices, which costs the others a retry. In `scenarios/too-little-weight.yaml`,
rounds of 1.9 s took 2.6 s with one such peer, and 3.5 s without all three fast ones (one run, on a busy machine).

## Too little of what?

Each simple definition fails some case that must work. These were argued, and are now unit tests; they were not run as swarms.

| Enough is | It fails when |
| --- | --- |
| half of the plan's weight | A continent has left for good. Or the 30% that die in a round have most of the weight. |
| half of the living peers' weight | A short cut hides most of the stage, and the rest race through many tiny steps. |
| half of the last step's weight | It halves again and again, and the first step has none. |
| half of all who hand in | Slow newcomers outnumber a healthy run, and stop it. |

So a step counts as missing the slow, and those of the silent that handed in for it or were in the last average. An abort
lists no members, so the dead cost one step. It commits with half of that weight, or half of those peers, or, if there
are several members, half of the most weight that a step has had.

A stage of two therefore goes on with either peer. Trainers that always compute for longer than the deadline cost one
abort, like the dead, and the fast then go on without them.

By arithmetic, in all the reference scenarios, every link meets the deadline, with two exceptions. `target-64` and
`five-gigabytes-64` count on a precision that follows the link. In float32 only 13 of their 64 peers, with 44% of the weight,
are in time, and their steps would abort.

## What failed

- I first reported the norm of the coded vector, error feedback included. The simulator (seed 1224) had an absurd hand-in
  commit as a majority. Its remainder made the next honest one absurd, and a refusal leaves the feedback as it is, so the
  peer would have stayed out for ever. The norm is now that of the trainer's vector.
- Two tests of restoring a ledger waited two minutes for peers of which one had left politely, under an earlier
  conductor. A conductor now waits only for peers that it has heard, or whose hand-ins it has inherited.
- The simulator's honest trainers were absurd: weights of 1e9 beside 0.1, and vectors of two values that were up to 2^32
  apart. Their largest weight is now 4,096, and their first value is always among the larger.
- The simulator demanded that no round fail for stragglers, however many (seed 2774). Such an abort is now held to the new
  rule instead: it must come at the deadline, with most contributors missing.
- I expected every step to abort when all four uplinks of a test were too slow. But a retry may leave the last two the time
  to finish, and half is enough. The next step aborts.

## Saying what would do

`init` knows no links, so it says what the deadline needs, and compares that with a home uplink of 10 Mbit/s. `status`
uses the measured links. The deadline and the codec are fixed for a run, so its advice is for a new one.
