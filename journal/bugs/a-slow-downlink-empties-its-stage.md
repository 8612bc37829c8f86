# A slow downlink empties its stage

**Fixed.** MINOR

**Found by** a model running `commonweal-640-tenth` (K102).

**How it showed.** In a run of several stages without microbatches or states, one very slow downlink made a plan move nearly everybody else out of its stage.
With 320 peers, the stage kept 3 of its 40. Its averages were right, but had few gradients in them. Joiners also avoided a stage whose peers had just fallen silent.

**Cause and fix** are in [the journal](../235-thin-stages-and-silent-seats.md).

**Tests.** `internal/placement/thin_test.go`.

**Cost.** That stage keeps 30 or more, so a death there costs more time.
