# Cruising on a slow line

**Problem.** With [the drip](174-frames-on-slow-uplinks.md), 23 peers with uplinks from 1 Mbit/s still took 1.19 times their floor. This is what one of them offered its line over 47 s:

| | Of the line |
| --- | --- |
| Parts, with their headers | 87.1% |
| Parts again, after a loss in its own router | 8.5% |
| Acknowledgements | 2.1% |
| Reports, four a second of 520 bytes | 1.9% |
| Pings, echoes and reminders | 0.8% |

Its budget showed why. About every 7 s it rose to between 1.4 and 2.8 Mbit/s in search of more, and was then cut to 0.75, or to 0.52 if the losses passed for a household's upload.
The steering ignores up to 30 ms of delay as jitter, and this buffer is full at 24.

Once such a line's limit is known, the sender now moves its rate by fractions of a percent. It goes back to the general steering after 5 s without a queue, or 2 s with too long a one.

## What was tried

The rows of each table ran side by side, on a machine that was 89% busy. The floor is 40.3 s.

| | Rounds, s |
| --- | --- |
| As it was | 48.0, 47.8, 47.2 |
| Cruising with a queue of 7 ms, and two reports a second | 46.3, 46.2, 45.4; 46.5, 45.6, 45.6 |

| That again | 46.1, 46.0, 46.0, 46.5 |
| --- | --- |
| Only frames for 0.9 s in hand, not 0.5 | 46.9, 46.8, 46.8, 46.7 |
| **Only leaving room for what TCP sends again** (kept) | 45.4, 45.0, 45.0, 45.2 |
| **Only a queue of 4 ms, and slower growth** (kept) | 44.8, 45.0, 45.1, 45.4 |
| Only four reports, and so corrections, a second | 45.1, 44.8, 45.5, 45.3 |

We had expected fewer reports to gain a percent. By themselves they lose two, as the steering is slower. We kept them because a crowd reports that seldom anyway.
A first version cut the rate at every loss, and drifted down to 0.75. A packet that the line's own buffer drops wastes none of the line, so the rate now stays near what was carried.

## The whole scenario

A machine of 32 cores ran the first two rounds of `commonweal-640-tenth`, on each build in turn. The new one still lacked the two kept rows.

| | Median ratio | Worst | Plans | Processor time, s |
| --- | --- | --- | --- | --- |
| `6bd6e28e` | 1.33, 1.34, 1.32 | 1.60, 1.52, 3.08 | 36, 33, 35 | 6,313, 5,123, 5,096 |
| The drip, and cruising | 1.19, 1.17, 1.17 | 1.44, 1.38, 1.26 | 20, 17, 18 | 6,495, 6,133, 6,075 |

Of those plans, 13 or 14 came before the first round. **All three new runs broke a promise**: a newcomer that handed in while it waited for its batch was not told within 10 s that the step had gone without it.
That had come with the batches. Newcomers are now seated within 4 s while steps end.

`2ebaabae` then ran all 38 rounds once, on 13 machines of 8 cores: **a median of 1.16 and a p99 of 1.73**, with no promise broken and 136 plans after the first round. The lab marked the run as overloaded.
Twice a plan moved nearly all peers out of one stage, which left it 2 and 5 members. Its floor fell with them, so that one round has a ratio of 46. The other stages' worst rounds took 1.72, 1.44 and 1.41.

## Lines that change

In the fluid model, a dripping line whose speed wanders or falls kept 6 and 22 s in its queue, even without cruising. It allowed for an error of a frame in each sample, and so missed the fall.
With one packet's, and a least budget of 20 packets a second, it keeps the limits of other lines. None of the runs above had that.

The short soak on rough lines then omitted a peer once. Behind a household's upload, its budget had probably spiralled down, as we saw it do to 0.4 Mbit/s on a line of 50. With six soaks on four cores, three omitted somebody on that build,
two without cruising, and three on `73664b74`. So the spiral is older. Its bottom is again eight frames a second where the deadline needs that, and a fast line keeps the old allowance. One of twelve such soaks then omitted somebody. The spiral itself is not mended.

## What is left

- The drip costs the lab a fifth more processor time.
- A slow newcomer's first round takes 1.35 to 1.45. It begins at a guessed rate, its sockets never empty, and filler probes its downlink. Halving the drip while they are full, and sparing it that probe,
  took such a round from 41.1 and 36.1 s to 39.2 and 34.6, on an overloaded machine. That is too little evidence, so it is not in.
- `fast-16` drips nothing, and is as it was. Its floor is 2.23 s. Headers and acknowledgements add 0.12, and a report, the ledger's write and the receipt about 0.25 between its three continents. That is 1.17 by arithmetic, so its bar of 1.15 needs another kind of commit.
