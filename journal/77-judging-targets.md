# Judging rounds with a target, and 5 GB among 64 peers

A round of `five-gigabytes-64` has 8 x 10^10 values. The lab must make them, and the judge must code each as the receipt
says, without the product's coder. This page says how that was made affordable, and what the runs showed.

## Results

Every figure is a wait as the lab defines it, until the last eligible trainer has the decoded average. The links are emulated, on
virtual machines. **In most of these runs the report says `overloaded`**, since on some machine over 1% of the packets were 5 ms late.
Over all machines it was 0.5 to 0.7%, and 1.2% in the run with churn. Lateness lengthens a round rather than shortens it.

### `five-gigabytes-64`

    swarmweave lab run scenarios/five-gigabytes-64.yaml --out out/five --hosts … --host-index N

It ran once, at `56cbee0`, on 65 machines with one peer each: 3 cores for the 13 large owners, 1 for the 29 behind NAT, and 2 for the rest.
No promise was broken, and nobody was omitted. A peer took at most 711 MB, and 0.66 cores. The floor without loss is 4,000 s.

| Round | Wait | Wanted | Error, of 0.03 allowed |
| --- | --- | --- | --- |
| 1 | 179.6 s | 180 | 0.0249 |
| 2 | 179.2 s | 180 | 0.0224 |
| 3, the largest owner dies | 220.2 s | 240 | 0.0226 |
| 4, an uplink falls from 50 to 15 Mbit/s | 185.4 s | 240 | 0.0229 |

The margin of the first two is under a second, so another run could miss. The 10 Mbit/s uplinks need 163 s for their signs, scales,
frames and acknowledgements. The commits came at 172 and 170 s, and most trainers had the average 3 s later. The last had one core,
and needed 7 to 9 s to read its decoded file back.

### The same with churn: a miss

[Corrections](91-corrections.md) came after this run, and [the joiner](92-guesses-and-joiners.md#the-joiner) below has become faster.

With `--churn 1 --rounds 12`, at `599eb12`, the median should be 180 s and the worst 240. **It was 239 and 353 s.** We stopped the run after six
rounds, when it had missed both and the machines' budget would not last for twelve. The coordinators' ledgers were then added to the history by hand.

| Round | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Wait, s | 207 | 249 | 270 | 204 | 353 | 228 |
| Attempts | 2 | 3 | 4 | 3 | 10 | 3 |
| Error | 0.022 | 0.023 | 0.022 | 0.024 | 0.024 | 0.024 |

Every round committed, every average was right to the bit, and nobody was omitted. **But the judge found 12 violations of `not-told`.** A replacement that handed in
for a step which it had missed is to hear so within 10 s of the commit. Its peer first read the whole input, which took 10 to 13 s on one core in the five cases that we traced. It now reads none for a step that is over
(`TestTheInputOfAMissedStepIsNotRead`). That has not been run at this size.

No round was without a death: the seed drew 26 where 18 were to be expected. A death before delivery costs a second
result, and that took about 105 s in the first two rounds, where the slowest downlinks need 55. The thirteen owners must send 41 GB again while they still take in parts and
mirror them, and their links, which were estimated to within 5%, were busy throughout. The machines with one core were at 80 to 100% then, and their trainers waited
10 to 18 s after the commit, so a part of the miss is the lab's. But even a round with no death has only 10 s to spare, and nearly every round has one.
[The flow model](76-choosing-the-bits.md#deaths) gives a median of 161 s because its owners never die and have no limit.

### Smaller runs

These ran on 36 machines, on which each large owner was alone, and `stale-keep` on 17. No promise was broken.

| Scenario | Wanted | Measured |
| --- | --- | --- |
| `target-64` at `e4759d5`, seeds 24 and 124, from round 2 on | 8.8 s undisturbed | 7.2 to 8.4 s, in 14 rounds |
| | 12.8 s otherwise | 10.1 and 9.7 s with the death; 9.5 and 8.7 s with the fallen link |
| | an error of 0.03 | 0.018 to 0.022 |
| `stale-keep --target-s 5 --rounds 4` at `e4759d5`, seeds 6, 101 and 102 | 8 s for the fall, with that peer counted | 6.1, 6.3 and 6.1 s. Only the last run was `overloaded`. |

`target-64` needs that much room. On ten machines of 4 cores, at `599eb12`, its undisturbed rounds took 8.0 to 9.9 s, and on one of 32 cores, at `6bbfd1b`, 8.8 to 10.7 s.
The product also changed in between: it now leaves room for the last round's overrun, and in both runs above chose 4 bits for the result where it had chosen 6. We did not separate the two causes.

In `target-joiner` a peer on 100 Mbit/s must fetch 600 MB and then gain on the steps. It should count within 20 rounds, and no round should wait for it. **The second is still missed, once.**

| Build | It counts in its | Rounds that waited for it | What was changed next |
| --- | --- | --- | --- |
| `e31c15e`, on ten machines | 10th round | 20.7 and 15.1 s | No step expects a joiner that lacks more than the last result. |
| `e4759d5` | 15th | 19.1 s | A joiner whose uplink is unproven begins at 1 bit. |
| `ef0857d` | 13th | 11.3 s, where the others take 7.4 to 8.5 | |

The lab also lists the joiner as **omitted**, in 5 rounds of the last run and 7 of the one before. The format makes it eligible from the second round after it could have
fetched the state, and allows nothing for the results that it must fetch next. We left that rule as it is. The first run's history was copied before its end, and was not judged.

It hands in 6 s late for its first step, since it still has the last result to fetch. The lab also has every peer save its 600 MB after step 16, several to a disk, and that round
took 16 to 23 s in all three runs. In the second it was the joiner's first round as well.

## Making 320 GB of gradients

Each draw is 16 random bits and a look into a table of quantiles, which takes 2 ns. The two outermost cells are drawn from exactly, so the heavy tails are not cut off.

Any block follows from its step and seed, so the judge needs no copy, and it makes the common part once for all 64 members.
The format leaves the runs' lengths open. They are even on a logarithmic scale, since short runs beside large neighbours are the harder case.

A machine of the kind that we had has room for 25 GB, and a peer needs up to 15 for results and parts. So where two inputs do not fit in
memory, the lab keeps one, and writes the next between the rounds. That takes 20 to 35 s there. And the replacement for a dead peer now starts on
that peer's machine, where it used to join another peer on one disk.

## Two more coders

The judge and the simulator share [one coder](../internal/lab/reference), and the audit has [another](../scripts/checks/audit/coding.py) that multiplies
by the whole matrix. Both were written from [the document](../docs/coding.md) alone, and agreed with its examples and with the product at the first try.
That is the gain of a rotation in integers: the order of the sums does not matter, so the three need not be alike to agree. One later change, the random rounding
of scales, was made in all three by the coder's author, and read against the document afterwards.

The judge takes 20 to 25 ns a value, or half an hour of a core for a round of 5 GB. Checking a sample of the chunks would be cheaper, but the digest covers them all, and a
recoding that goes wrong spoils only a few. So it checks everything, and `lab check --round` lets machines share the rounds.

With a target a hand-in's name is random, since its parts leave before it has been read. The judge therefore learns the name from the peer's `accepted`,
and only the digest shows that the right data was counted.

## The simulator

`--target` goes with any story, so every old fault meets the codings, and `attrition` also lets links fall. Eight planted bugs are caught,
all within 1,000 seeds. Seven give a wrong average, such as a result or a group's mean that outlives a recoding. The eighth, parts that outlive one, stalls a round.

The first version missed a planted bug: an input that changes between two readings. The simulated trainer handed in as it does without a target,
and so never took the path on which parts leave during the inspection. Now it does, half of the time.

On seeds from 300,000, at `ef0857d`, 3,659 of 3,660 pass: 3,000 of `averaging`, 300 each of `training` and `guests`, and 60 of `attrition`. No seed of any sweep gave a wrong average.
These fail on that build:

| Story, with `--target` | Seed | What happens |
| --- | --- | --- |
| `guests` | 300243 | A part is sent twice after a takeover. |
| `guests` | 20047, 20141 | A sound peer is dropped as late in the first step. |

Four more failed on earlier builds, and pass now that their stories run otherwise; we do not know that their causes are gone. In the worst, `attrition` 20099, three of eight owners died and three
fell in one round. Nearly everybody was then dropped as late, and the step aborted.

In `attrition`, where 2 to 15% die in each round of 6 or 10 s, the wait is 1.35 targets at the median and 2.7 at p99.

## Wrong guesses

- **That the machines' disks would limit the run.** They did 1 to 3 GB/s. What stopped the first run was the lab's own clock beats: 20 a second on each of 64 tunnels
  took 0.5 to 0.8 of a core on every machine, even on one without a peer. On one core the inputs took 170 s to write, the links were misjudged, and round 1 was at 64% after 195 s.
  Beats now ride on the data, and an idle tunnel has one a second. The same machine then spent 0.06.
- **That `target-64` fits one shared machine.** Each peer keeps three decoded results, so the run takes 55 GB of disk.
- **That a matrix product is a cheap way to be independent.** It is, on one thread. By default each swarm of the audit took one for every core, and the load went to 500.
