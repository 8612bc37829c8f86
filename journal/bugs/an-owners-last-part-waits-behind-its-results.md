# An owner was dropped as its own last part waited behind its results

**Fixed.** PROMISE

**Found by** the simulator's sweep: `averaging` 8131023705 `--target --large`.

**How it showed.** A peer whose uplink was only guessed was given half of a group's vector. It had sent all its parts but one after 1.2 s, and was dropped at the deadline of 4 s. There was no fault.

**Cause.** In a first attempt, parts keep only a little ahead of the results on the same flow. So the last part leaves with the last results, however late those are.

**Fix.** If a member could not send all that it owes by the deadline, at its own pace or by the estimate, its parts go first, as they do in a retry.

**Tests.** `TestAnOwnerWithMoreResultsThanItsUplinkCarriesSendsItsOwnPartsFirst`.

**Cost.** A new field, `Pace.parts_first`. A peer that does not know it sends as before.

**What failed.** To put parts first in the last 2 s before the deadline. The results were in the socket by then.
