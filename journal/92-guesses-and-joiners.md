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
| A lone member's result is lossless, and whoever catches up must fetch it from that one uplink. | `archive` 363, `training` 60427 | That only downlinks bound a result. | So do its holders' uplinks. |
| One owner must send more than its link carries before the hard end. | `guests` 2000452, 2002265 | The simulator's: it sized that link for signs, though results have 4 bits. | [The story was changed](09-the-audit.md). |

We did not trace 50442 and 1007888, which sent a part twice. Seed 1012292 was a fault in the deadline, which a moved slice did not put off, and had been mended meanwhile.
Every change gives a seed another story, so that these pass proves little. The evidence is the sweeps:

SWEEPS

**Our first mend went too far.** It spent bits only on what each link had itself proven. That passed the sweeps, but a newcomer on fibre then
sends signs, and in a round of 8 s it is done before it can be made finer. One such member adds half as much noise again. So the others now vouch for it.

## Codings in the search

A coding is part of what a commit fixes, so [the search](46-the-search.md) now has them. Each member is fine or coarse, and so is the result.
A planner may propose to change any at any time, and a successor inherits them. A commit must name the codings of its digest, and no proposal may recode
a closed membership, or a member whose parts have arrived. It found no fault in the core, and finds four that were planted.

| World | Faults | Proposals followed | States |
| --- | --- | --- | --- |
| hostile | 0 | 2 | 109,000 |
| hostile | 1 | 1 | 809,000 |
| fair, with mirrors | 1 | 1 | 5.6 million |

It takes for granted that a peer holds only what its schedule codes. That is package `member`'s rule, which the simulator checks.
A scope in which events pile up between ticks had not ended after 13 minutes, and was left out.

## The joiner

In `target-joiner` a peer on 100 Mbit/s must fetch 600 MB, and then gain on the steps. A result is 26 MB, or 2.2 s of its link. In a copy with eight
peers **each took it 8 to 9 s**, as long as a step, so it never got in. A fetch asks six holders for equal shares, and ended with the slowest, which had 15% of 10 Mbit/s to give.
And the link stood idle while the trainer applied each result.

| Change | Seconds for a result |
| --- | --- |
| None | 8 to 9 |
| When nothing is left to ask for, fast holders are also asked for what the slow ones owe. The next result is fetched while one is applied. | 3.5, on a machine that was 99% busy |
| Also begin the next result when a third of this one is left | Not kept: a joiner that is slower than the steps no longer got in (`TestAJoinerGetsInOrIsToldWhichDeadlineWouldDo`) |

JOINER

**It cannot both be in time for the lab and keep no round waiting.** The lab holds a joiner eligible from the second round that starts after it could have
fetched the state. That is 48 s and one or two rounds, or 57 to 66 s with a round every 9 s. But the state is of a step that has passed by then, and the link must also carry 26 MB for each step since.
At 12.3 MB/s, less 2.9 for the new results, that takes 64 s with a state that is new when the fetch begins, and 3 s more for each step that it is older. Here it is one or two older. So the joiner
is listed as omitted in a round or two at the least, unless the steps wait for it. The rule is the scenarios' own, and we left it.
