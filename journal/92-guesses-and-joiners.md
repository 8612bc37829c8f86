# Bits on a guess, and a joiner's last result

## The seeds that failed with a target

About one seed in a thousand failed with `--target`, none with a wrong average. We took the eight known ones that still failed, and all that fresh sweeps gave, and sorted them.
Before any change, 3 of 12,000 `averaging` seeds failed and 9 of 3,000 `guests`.

| Cause | Seeds | The false belief | Now |
| --- | --- | --- | --- |
| The first step is sent in 8 bits on links that nobody has measured. The frames are too few to show a limit, and all are in the sockets before anybody can be made coarser. | 13738, 1006666, 1011244; `--large` 873; `guests` 20047, 20141 and six more | That a wrong guess can be mended in mid-round. | A guess is believed as far as most links have proven, or as being wrong could cost half the deadline. |
| A member is made finer from a turn that it has passed. | 40239, 50610; `guests` 300243 | That a sender has come only as far as its proven rate says. It is paced by the likely one. | The turn goes by the likely rate. |
| A stage had no owner, and its members were then taken for slow. | `guests` 2001731 | That an upload begins at the hand-in. | It begins when there is an owner. |
| Parts are sent again after another member's recoding. | `--large` 3101261 | That any new coding puts a neighbour's list of parts in doubt. | Only the sender's own does. |
| A small stage drops a member that cannot download a lossless result from a fallen owner. | `guests` 2001927 | That the result's bits are fixed at the close. The drop reopened it anyway. | The commit core makes the result coarse first. |
| A guest forgets its parts when a new leader's first order leaves its duty out. | `guests --large` 3101465 | That a duty is named often. | Its lease begins with the first order that omits it. |
| A lone member's result is lossless, and whoever catches up must fetch it from that one uplink. | `archive` 363, `training` 60427 | That only downlinks bound a result. | So do its holders' uplinks. |
| One owner must send more than its link carries before the hard end. | `guests` 2000452, 2002265 | The simulator's: it sized that link for signs, though results have 4 bits. | That link now carries results as fast as without a target, or as the deadline needs. |

We did not trace 50442 and 1007888, which sent a part twice. Seed 1012292 was a fault in the deadline, which a moved slice did not put off, and had been mended meanwhile.
Every change gives a seed another story, so that these pass proves little. The evidence is the sweeps:

| With `--target`, on fresh seeds | Build | Pass |
| --- | --- | --- |
| `averaging` | `e956f83` | **29,999 of 30,000** |
| `averaging --large` | `e956f83` | 4,000 of 4,000 |
| `guests` | `e956f83` | 3,000 of 3,000 |
| `guests --large` (these seeds had been run before) | `e956f83` | 2,000 of 2,000 |
| `ring`, `idling` and `overlap`; `attrition`; `rough` | `994bb25` | 600 each; 100; 60 |

**`averaging` 5005751 still fails.** Its first step has six groups of two on links that nobody has measured, and takes 6.52 s where 6.5 are allowed. Nobody is recoded and no
slice moves in it. The slices were cut on guesses, and gave a whole group's vector to a line of 0.2 Mbit/s. Its limit was known after 3 s, when a move no longer paid. The membership
closed after 5.6 s with everybody in it, and the rest was that line's download. The story has no rehearsal, which would have found the limit first, so we added no rule for it.

**Our first mend went too far.** It spent bits only on what each link had itself proven. That passed the sweeps, but a newcomer on fibre then
sends signs, and in a round of 8 s it is done before it can be made finer. One such member adds half as much noise again. So the others now vouch for it.

## Codings in the search

A coding is part of what a commit fixes, so [the search](46-the-search.md) now has them. Each member is fine or coarse, and so is the result.
A planner may propose to change any at any time, and a successor inherits them. A commit must name the codings of its digest, and no proposal may recode
a closed membership, or a member whose parts have arrived. It found no fault in the core, and finds four that were planted.

| World | Faults | Proposals followed | States |
| --- | --- | --- | --- |
| hostile | 0 | 2 | 109,000 |
| hostile | 1 | 1 | 853,000 |
| fair | 1 | 0 | 70,000 |
| fair, with mirrors | 1 | 1 | 5.6 million |

It takes for granted that a peer holds only what its schedule codes. That is package `member`'s rule, which the simulator checks.
The first and last rows were searched before the core could make a result coarse by itself. Two scopes had not ended after 13 minutes of a
core, and were left out: one in which events pile up between ticks, and a fair one with two faults.

## The joiner

In `target-joiner` a peer on 100 Mbit/s must fetch 600 MB, and then gain on the steps. A result is 26 MB, or 2.2 s of its link. In a copy with eight
peers **each took it 8 to 9 s**, as long as a step, so it never got in. A fetch asks six holders for equal shares, and ended with the slowest, which had 15% of 10 Mbit/s to give.
And the link stood idle while the trainer applied each result.

| Change | Seconds for a result |
| --- | --- |
| None | 8 to 9 |
| When nothing is left to ask for, fast holders are also asked for what the slow ones owe. The next result is fetched while one is applied. | 3.5, on a machine that was 99% busy |
| Also begin the next result when a third of this one is left | Not kept: a joiner that is slower than the steps no longer got in (`TestAJoinerGetsInOrIsToldWhichDeadlineWouldDo`) |

The whole scenario then ran once for 14 rounds, at `e956f83`, on one machine of 32 cores that was 76% busy. No promise was broken.

| | Before | Now |
| --- | --- | --- |
| The joiner counts in its | 13th round | 8th |
| The lab lists it as omitted in | 5 rounds | 1 |
| Its first round takes | 11.3 s, and the others 7.4 to 8.5 | 11.9 s, and those around it 9.2 to 10.3 |

The earlier run had 36 machines. It now loads the state after 56 s, and takes 2.9 s for each result. **Its first round is still about 2 s longer.** That round no longer expected
it, but let it in when it handed in, 3.7 s late, which costs a second attempt.

## Rounds without a target

`fast-16` has the shortest rounds, and so shows fixed costs best. These are the median waits of six rounds, alternately and with three seeds. Much else changed between the two builds.

| | Seed 701 | 702 | 703 | Slowest round |
| --- | --- | --- | --- | --- |
| `8ba4653`, before the protocol had targets | 3.17 s | 3.01 | 3.34 | 3.65 |
| `e956f83` | 2.92 s | 2.89 | 2.99 | 3.42 |

## What the joiner cannot do

**It cannot both be in time for the lab and keep no round waiting.** The lab holds a joiner eligible from the second round that starts after it could have
fetched the state. That is 48 s and one or two rounds, or 57 to 66 s with a round every 9 s. But the state is of a step that has passed by then, and the link must also carry 26 MB for each step since.
At 12.3 MB/s, less 2.9 for the new results, that takes 64 s with a state that is new when the fetch begins, and 3 s more for each step that it is older. Here it is one or two older. So the joiner
is listed as omitted in a round or two at the least, unless the steps wait for it. The rule is the scenarios' own, and we left it.
