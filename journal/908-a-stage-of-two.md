# A stage of two

[Five ways](750-one-fault-no-abort.md) were left in which one fault aborted a pipeline's step. Three have rules now, one is rarer, and one is open.

## A short absence

After 8 s the planner does without an absent worker. Some stage must then have one worker, so moves were judged by speed alone, and one parted a pair. A test of the planner shows that at once.
While a seated peer is absent or paused, to leave a stage of two with one is now a flaw. Only a stage with no worker at all outweighs it.

## The first step, at true size

Until a step is decided, each stage gets three workers if there are enough, an archive counts, and the states have over 1 GB in all. No stage then waits for the archive's first copies.
To want three at all times was rejected without a run: each death in a stage of three would then move a peer, whatever its state costs. **The real job was not run again**, so only the planner's test shows this.

## A disk that is full for a moment

If no member's sync has succeeded, the round waits 1 s and makes one more attempt, which has new files. A disk that stays full aborts the step as before, a little later.

## A collapsed uplink

Four real peers in two stages, with an archive and a deadline of 6 s. One uplink at a time fell to 0.1 or 0.2 Mbit/s for 13 s. The machine's load was 70 to 260.

| | Falls | Aborted |
| --- | --- | --- |
| Before, 1 to 3 s after all counted again | 46 | 3 |
| With the first rule, 9 to 11 s after | 60 | 2 |
| With both, likewise | 60 | 1 |

The counts are too small to show a gain, and the first row's workload differs. Each rule has a scripted test that fails without it.

| Cause | Rule |
| --- | --- |
| The only owner's uplink was known to have fallen, so it was excused until the last call, as if nobody could replace it | It is not, if another stage can lend an owner |
| The trickler was fenced and let in again, and the round saw a conflict. The trickler had no result yet, and was taken to dispute the other's. The abort suggested `revoke` | Only a member that had a result at a disagreement disputes one |
| The sound worker's own uplink had fallen 8 s earlier, and its repair was paced by that estimate | None |
| The sound worker had been out until then, and waited for the last result, which it seems to have asked of the trickler and not of the archive | None |
| The trickler was the only owner. Its slices moved at the deadline, and the sound sender was dropped in the next tick | None. Not traced further |
| The trickler was the only owner, and was relieved 1.7 s after the deadline. No guest was invited | None. Not traced further |

## A wrong update

Not built. Without overlap, both replicas could wait for each other's sketch, and replay on a difference before they work. That needs a new order, and a ballot in which a key's second state does not tear its vote.
With overlap the difference shows only in the hand-ins, so both would have to replay while the round holds those. Either way the step waits for two replays, which is most of what the abort costs.
A third replica, or an archive that runs the script, ends it today.
