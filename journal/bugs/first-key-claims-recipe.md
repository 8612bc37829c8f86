# The first key could claim a stage's recipe for good

**Fixed.** SECURITY, HANG

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**How it showed.** Any key could state a recipe before the first honest trainer. All honest ones were then refused, revoking the key did not help, and the run had to be made anew.

**Cause.** The ledger kept the first recipe for good, with only its author's name. No seat can be asked for, since nobody is placed before there is a recipe.

**Fix.** A stage's recipe records the first three keys that give it (`coordinator/claims`), and a refusal names them. If it has one or two, all revoked, and no step has committed, the next trainer's recipe takes its place.
Every coordinator watches the recipe. If the vectors' length changes, the leader begins a new term, and a peer hands nothing in under the old one's schedule.

**Tests.** outside: `TestRevokingAKeyUndoesItsRecipe`; claims: `TestARecipeGivesWayOnlyIfNobodyLeftReliesOnIt`.

**Left.** Three keys, or a key that commits a step before anybody revokes it, still cost a new run, though no honest work.

**Cost.** New fields in the ledger; a recipe that an older release stored stays. The second and third trainer of a stage each write the recipe once more.

**Attacked** by somebody else: read for ways round the backers, with none found. A key that commits a step alone keeps its claim, as any first key did before.
