# Any key could replace a stage's first weights, and fix them for good

**Fixed.** SECURITY

**Found by** the review of `394f3b0`.

**How it showed.** A key with no seat called the honest first weights lost, offered some that do not exist, and fixed those. The run could never begin, even after the key was revoked.

**Cause.** `lost`, `offer` and `fix` were each taken on any key's word, and nothing recorded whose.

**Fix.** Offers and fixes count only from a seat of that stage. `lost` goes to the leader, and counts only if its conductor finds no holder, twice and 2 s apart.
The ledger records the author, and the first three keys that fix (`coordinator/claims`). Until a step has committed, a fix lapses once all of its one or two backers are revoked, and so does a revoked author's offer.
A peer is told that weights are fixed only once it is a backer itself, or they cannot lapse. So no trainer that is still in the run has computed on weights that give way.

**Tests.** outside: `TestFirstWeightsAreNotReplacedOnAKeysWord`, `TestRevokingAKeyUndoesItsFirstWeights`; claims: `TestFirstWeightsGiveWayOnlyIfNobodyLeftReliesOnThem`.

**Left.** Three keys fix them for good.

**Cost.** New fields in the ledger and in the reply; weights that an older release fixed stay fixed. Replacing lost first weights takes 2 s longer. Each request reads the stage's last receipt, and an offer or a fix also a plan or two.

**Attacked** by somebody else: a seat that offered first was believed even with `init --weights`, which is [now checked](first-weights-are-not-the-organisers.md).
