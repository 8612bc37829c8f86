# 380. Who is waited for

**Problem.** The simulator allowed a stormy round 6 s and 5 s for each fault, so it could not tell a repair from a wait for a straggler.

**The judge** now counts parts on the wire. 2.5 s past the deadline, no member may lack a hand-in, or have delivered less than one vector while it owes an owner that nothing has hindered.
It passed 1,000 storms at once, and 400 with a planted bug too: their slow links are hopeless or harmless. So `straggle` has seven peers, and in each round an uplink at 50 to 100% of what a deadline of 16 s needs, with a pause or a slow downlink.

| 100 seeds of six steps | Seeds that wait for a straggler | Sound members dropped as slow |
| --- | --- | --- |
| Before | 7 of the last 13; the rest were not counted | 31 |
| Witnesses, in place of `isPunctual`, `trickles` and `isTheOnlyStraggler` | 7 of the last 24 | 24 |
| A new flow's first report adds no margin | 4 | 31 |
| A tiny slice is no alibi, and a sender is acquitted only if it owes no other | 3 | 24 |
| An owner with witnesses keeps its slices in overtime too | 3 | 15 |

A seed stops at its first failure, so the first two rows have fewer rounds. In the last, 138 rounds of about 600 still end over 2.5 s late, by 11.7 s at most.
The sound members that were traced were dropped after slices had moved again and again.

**Witnesses.** An owner is sound if it has taken all of some sender's parts in good time, and keeps at most one waiting that has got more to other owners. Its late senders are dropped.

**What failed.**
- Without `holdsPartsUp`, two tests drop the sound sender of an only owner whose downlink has fallen or is shared. It stays.
- To ignore every first report let a new leader forget who was behind. A margin now begins from the first whole set.
- Without the rule for overtime, a slow owner keeps two senders waiting until the last call.

[What is left](bugs/a-straggler-passes-for-a-repair.md).
