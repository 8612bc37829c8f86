# A returner that had drifted gave its true state up for a lone replica's wrong one

**Fixed.** WRONG

**Found by** a tester of ties and states, on real processes.

**How it showed.** Among machines that round differently, a returner recomputed past a lone replica's mishap. To end its drift, it was then given that replica's state. No tie came.

**Cause.** Having reached a state's step was taken for having checked it. But the trainer had shown no sketch of that step.

**Fix.** One replica's word is loaded to end a drift only once a hand-in or a save of that step, or of a later one, has been held against a receipt and had not diverged.

**Test.** `TestADriftedReplicaLoadsOneReplicasWordOnlyOnceItsOwnStateHasBorneThatOut`.

**Cost.** Such a replica goes on with its drift until its next hand-in or save.
