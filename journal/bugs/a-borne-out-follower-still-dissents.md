# A replica that two had borne out went on dissenting

**Fixed.** PROMISE

**Found by** the simulator's sweep: `ties` 77100011.

**How it showed.** A faulty replica trained one step alone and was outvoted. Two steps later, one sound replica handed in alone, and was tied with the other. That step aborted.

**Cause.** A save inherits the mark of an earlier one that a lone replica has contradicted. It did so even after a receipt had shown the trainer's state to be two replicas'.

**Fix.** It inherits nothing from before such a receipt.

**Tests.** `TestAFollowerThatTwoReplicasHaveBorneOutDissentsNoMore`, `TestADissentFromAWordThatTwoReplicasHaveSinceOutvotedTiesNobody`.

**Cost.** None.
