# A tie was recomputed from one side's own state

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

**How it showed.** One replica erred once while the other was away. They tied for good, and a third volunteer was given the wrong side's state.

**Cause.** A lone replica's word vouched for its snapshots as firmly as two replicas', and overruled whoever recomputed.

**Fix.** Receipts name a lone voter, and the last step that two bore out. A snapshot's record says which it rests on. A tie, or a vote against the lone replica,
voids one replica's word back to what every party rests on (`Dispute`). Returners and joiners recompute where they can.

**Tests.** `TestATieIsRecomputedFromTheLastStateThatBothSidesHad`, `TestOneReplicasWordIsRecomputedWhereThatCanBeDone`, `TestOneReplicasWordOverrulesNoRecomputedState`.
The simulator now plays on after a lone wrong replica. It showed four faults in the first version of this fix, such as a replica that was overruled by its own earlier word.

**Cost.** A returner downloads up to 32 results, and a joiner 16, where one state did. A faulty joiner of a stage of one now costs an aborted step. A tie whose
results are gone waits for the organiser. Receipts have six more fields.

**Attacked** by somebody else: with fresh `ties` seeds under the judge's earlier rule for refusals, which found [a party that was not told](inherited-party-is-not-told.md).
