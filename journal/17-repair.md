# Repair: what a death costs

**Problem.** A dropped member changes every chunk of the result, so everybody downloads it again. A round of the
main job sees a death more often than not, and the p99 is made of the deaths that come last.

Figures are single runs on 8-core virtual machines.

## Keep the parts

Parts are named by hand-in, not by attempt, and owners keep them. So after a drop only the dead owner's slice is
uploaded again. `owner-dies`, round 2: 47.9 to 48.9 s in four runs, against 44.6 undisturbed. Plain restart was
never built; by arithmetic it needs over 60 s.

## Keep the dead in the average

A member whose parts have all arrived need not be dropped. We guessed that this would cover most late deaths. It did
not: `seven-deaths` still had six drops and took 71.5 to 84.8 s. **An owner's own parts for its own slice never leave
it**, so an owner is never safe before the last chunk is reduced, and 55% of the main job's peers are owners. In the
first run of `commonweal-640`, an owner that died in the last seconds of a 44 s round made it 58 s.

| Option | |
| --- | --- |
| Fewer owners | Fewer such deaths, but each makes the slowest uplink send more again. It does not shorten the worst case. Kept only for peers too weak to have an heir. |
| **An heir for each owner** | The owner sends its own parts to one other owner too, which costs it its share once more. If it dies, the heir takes its slices, and only unfinished chunks move. |

With heirs, one stage of the main job at 25 MB, whose undisturbed round takes 22 s: the largest owner killed at 19.5 s
gave 22.3 and 22.9 s. A `dsl` peer killed at the same moment, whose parts cannot be safe, gave 25.1 and 25.5 s.
Heirs alone left `seven-deaths` at 72.8 s, since its 20 Mbit/s peers owned slivers and had no time for one. Without
those owners it took **53.3 s**, with four drops. Where links have no room, as in `mixed-64`, nobody has an heir.

## Repair ahead of the verdict

A hiccup of 2 s must drop nobody, so a death cannot be known in under about 3 s. But the repair need not wait for
that: near a round's end it starts after 1.25 s of silence, and only the *commit* waits for the verdict. A peer that
returns is taken back. The same goes for a link that falls: the peer is dropped after 2 s, but may appeal for 5.5 s
by carrying filler. In half `mixed-64`, a death at 5 s is acted on at 6.2 s instead of 8.1.

The price is that a hiccup near the end now costs a second download, where it used to cost only its own length.

**What failed.** A new conductor took its predecessor's presumption for a verdict, and committed without a peer that
had paused for 0.6 s. Taking back every peer that returned within 3 s of its drop made a 4.8 s cut cost 9.5 s.

## Aborts are not stored

The design stores an abort before announcing it. We do not, which saves a write (90 ms) on every drop. A conductor
never retries a step once its receipt is on the way, a new epoch fences that write, results carry their membership,
and trainers hear only of stored receipts. The simulator's zombie conductors hold this; see [07](07-the-simulator.md).

## A partial cut that was slow

In `mixed-64-faults` the bar for the round with the cut is 15.0 s. Four runs took 12.4, **16.3**, 11.2 and 11.3 s. In the
slow ones the cut was noticed 7 s after it began, instead of 4. We guessed that it passed for a jam, but six runs of that round
alone did not show it, and ten such cuts in a row all took 8.1 to 8.6 s. So we gave the guess up, wrongly.

The whole scenario, held to 12 cores, missed every time: 15.7, 15.4 and 15.1 s. The cut did pass for a jam, and the cause was
two rounds earlier. A peer that had been paused woke just before the cut. It was given its slice again, and at the same
time fetched the two results that it had missed: 100 MB, unpaced, on a downlink that the round needed nearly all of.

- **Its jam lent the cut its one moving flow.** Twelve flows stood still and a thirteenth crawled, which was the mark of a jam,
  and a jammed link has no cuts. Now a link is jammed only if its held-up flows outnumber its prompt ones, and a crawling
  flow counts for the end that has more of them. One run still had a false jam for one sample, which delayed the verdict by 3 s.
- **It set the pace of the whole stage**, as an owner that gets its parts late. That was worth more than the cut.

| Option | |
| --- | --- |
| Pace the fetch by what the round leaves | Not built. On a full link it would take many rounds, and holders keep a large result for only two. A real trainer also needs the result before it can hand in. |
| **No slices for one round** | For any peer that missed the last commit, unless the round would lose more than its fetch takes. So a large owner with a fast link keeps its share. |

**That was not enough.** That round took 10.6, **15.4** and 8.5 s next. In the slow one the planner had made two linked
groups, no flow crossed the cut, and the round was all but over when the peer was dropped for it. Now nobody is dropped from a round
for a cut that none of its flows crosses. Four runs after that (`3a74cba`) took **16.2**, 9.3, 9.1 and 9.1 s.

## The same cut, in linked groups

The last two slow runs had two groups, by chance: the peer that returns on an empty disk is a 65th for a while. We had been rerunning
a scenario of three minutes to see the miss one time in four. With `group_size: [16, 40]` and a cut in every other round, all five
cuts were slow in the same way, though only one was over the bar: 13.7, 13.8, 13.8, 14.7 and 15.4 s. We should have built that first. It had two causes.

**The cut passed for a fallen uplink.** An owner that waits for parts from across a cut has no results to send. So nearly all
the flows that its uplink is judged by are the twelve that stand. Its gauge fell from 300 Mbit/s to 53, slices moved for nothing, and a
peer whose link has just fallen is not believed about cuts for 3 s.

| Option | |
| --- | --- |
| Count no flow that stands | Not built. On a link that has really fallen to 0.5 Mbit/s nearly all flows stand, and they are the only sign of it. |
| Clear a link if most of its *bytes* are prompt | Mended two of the three cuts that flows crossed. In the third the owner sent nothing else at all, and its gauge still collapsed. |
| **Also clear it if the flows stand both ways, and its other direction is brisk** | A fallen uplink stops what leaves, to everybody. A cut stops both ways, to some. No gauge collapsed in the next six cuts. |

**The peer was dropped, at the price of a second download.** The rule was to drop one that is cut from a third of its partners,
and in a group of 32, twelve are. But those twelve owned slivers. What [the soaks](18-what-the-soaks-found.md#the-causes) had shown to be dear
was moving much of the *vector*, so that is now the measure: a third of it. In mid-round a drop is also charged its second download.

A review found two holes in the first version, and showed each with a small test. Two peers behind the same cut shielded each other, since the round
without one was no faster than with it: 44 s instead of 7 in its example. Each is now weighed without the other suspects. And the few
bytes of flows that stand were not counted against a link, so one prompt flow could clear a link that trickled.

At `77f20da`, on 32 cores. These runs did not alternate with the old code's, and the planner's groups differ from run to run.

| | |
| --- | --- |
| `mixed-64-faults`, the round with the cut (bar 15.0 s) | 9.1, 8.7, 10.7 and 8.4 s; held to 12 cores, 10.5 s |
| its round nearest to the bar, the fourth: a death at 5 s (bar 15.9 s) | 13.3, 13.1, 13.4, 13.2 and 13.7 s |
| `scenarios/linked-cuts.yaml`, the three cuts that flows crossed | 10.6, 10.5 and 11.8 s, with nobody dropped |
| what it might have cost, a link that really falls: `stale-keep`, `stale-drop` | 24.9 and 6.8 s; before, 24.6 and 6.8 |

`stale-keep` has only 0.1 s to spare. A cut is still known only some 4 s after it begins, which is most of what it costs.
