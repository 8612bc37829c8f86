# All stages count one batch, or the step aborts

**The problem.** Under storms, 36 of 1,369 steps committed with stages that had counted different microbatches. The conductor compared weights, and any death, bar or refusal switched that off.

**The rule.** A station reports the set in its trainer's sum beside the hand-in, and the round's record passes it to the next leader. `warrant` wants each stage's sets disjoint, all unions equal, half of the batch, and equal weights.
Nothing else has to be right for safety. The dealer's census only makes aborts rarer.

## What was weighed

- **Weights alone** miss a ring's 48, 47 and 46. **Sets alone** miss a trainer that leaves one out and does not say so, as every released one does. So both are compared, and an inflated weight now aborts its step too.
- **A weight of 0** may mean held-out microbatches, or a gradient that was thrown away. An answer says `weightless`, which tells the two apart.
- **A hash of each set** has a fixed size, but cannot show a microbatch that all stages count twice. **A bitmap** for each peer is 160 kB for 640 peers and 2,000 microbatches. Gaps between numbers take 16 kB.
- **Giving up after 4 s** is gone. At first nothing replaced it, and without repeats a doomed step crawled for up to 92 s, as the dead peers' microbatches filled the window. Now it ends once such a peer has been silent for a deadline.
- **On a cut path** the sender is barred, unless others complain of the same receiver. To bar the receiver on one word would let a key throw an honest peer out of every step.
- **Dividing a gradient's mean size by its weight** was the first try for the long microbatch. It makes a short, unpadded one wild, so the total is divided. That changes the scale that stored receipts hold, and a refusal now aborts. So two aborts in a row forget the usual sizes.
- **A rear guard**, which would mend deaths during the upload, was not built.

## Numbers

The simulator's judge came first, with `training`, `exodus`, `overlap` and `ring`, all `--ahead`. Before, 165 of 240 seeds broke the rule. After, none of 120 did, with 609 aborts to 9,893 commits, each of one stage.
One of those seeds, 75 of `training`, failed the hard end. By reading, the judge there dates a hand-in of weight 0 from an earlier life's, as all such have one name.

Two storms on real processes, judged by the trainers' own records, had no split step. They are a small sample, on a machine with a load of 30 to 50.

| Storm | Faults | Steps committed | Aborted, for any cause |
| --- | --- | --- | --- |
| 5 stages, without repeats, seed 7 | 114 | 39 | 4 |
| A ring of 3, with overlap and repeats, seed 8 | 39 | 103 | 5 |

## Costs

- A death between the last microbatch and the upload aborts the step. So can a second death in a step, as no microbatch is dealt a third time.
- Later stages no longer average while the first drains. That was not timed.
- After an upgrade, a guarded PyTorch pipeline may abort two steps.
