# While one of three coordinators is away, a second that restarts waits

**Open.** PROMISE: the cost of allowing for [an old disk](../06-the-ledger.md#what-a-coordinator-does-at-every-start)

**Found by** the authors of the ledger, and by the check of the promises, in a storm that killed one coordinator while another was being replaced under a new address.

**How it shows.** Two of three run, with sound disks, but decide nothing until the third is back or they are started with `--force`. The log says so.
Progress was to need only a majority of the coordinators.

**Tests.** `TestTwoOfThreeGoOnAfterOneOfThemRestarts` is expected to fail.

**Why no fix is possible** among three coordinators, as long as one may have an old disk. The two cannot tell a sound disk from one that has forgotten what it confirmed together with the third.
`TestAForcedOldDiskLosesNoReceipt` shows the receipts that are lost if they go on.

**Ended for a plain restart,** where [the machine's memory bears the disk out](../692-nobody-at-the-controls.md#one-of-three-is-gone-and-a-second-restarts). A crash, a reboot or a minute off leaves no such proof.
