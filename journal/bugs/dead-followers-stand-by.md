# A leader that had lost both followers showed them as standing by, and itself as missing

**Fixed.** PROMISE

**How it showed.** Two of three coordinators die, or their disks hang. `status` on the third sends the organiser to the one good machine.

**Found by** a tester of the ledger's fixes, on real processes.

**Cause.** The coordinators' states came from the last conductor's glance, however old.

**Fix.** Once that glance is out of date, they come from the ledger's heartbeats: a coordinator stands by if it is the one asked or is heard by it, and its disk answers.

**What failed.** Doing so before the first glance too. A coordinator that had just started then stood by for a run that it had not yet seen, and `TestCoordinatorsComeTogetherBeforeTheRunHasARecipe` failed.

**Test.** `TestALeaderThatHasLostItsFollowersShowsThemAsMissing`.

**Cost.** None. For the 8 s in which a takeover is awaited, the last glance is still shown.
