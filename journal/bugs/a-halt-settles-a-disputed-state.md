# A halt settled a state that another member had disputed

**Fixed.** WRONG

**Found by** a model reading the code.

**How it showed.** In a scripted swarm, two members disagreed at a halt, and one fell silent. After 30 s the other's file was settled, whichever had been right.

**Cause.** The lone member's checkpoint wiped the disagreement out, and the halt did not ask about it.

**Fix.** A disagreement stands until that state is settled or left behind, or the key is revoked. `status` names it. A new leader knows nothing of it, and so [waits for every member of the step](a-disputes-survivor-is-exported.md).

**Test.** `TestAHaltSettlesNoStateThatOneWhoHasFallenSilentHadDisputed`.

**Cost.** The organiser must revoke that key, or call the edition off.
