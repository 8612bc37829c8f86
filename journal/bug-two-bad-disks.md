# Two bad disks of three, and waiting for all after an outage

**Refuted.** LOSS, HANG: no fix is possible

**Two old or empty disks can lose receipts.** A receipt is confirmed on two disks of three, so that one coordinator may be down.
If those two both go back, the three disks are exactly as in a run in which it was never written. No rule among coordinators can tell
the two apart. Two empty or damaged disks do show, and all then wait for the organiser. Peers that saw the step can also show the loss, but not undo it.

**With no leader, all three must be back.** Two that answer cannot tell a fresh disk from one that has forgotten what it confirmed
together with the third. `TestForceTrustsABareMajority` shows the receipts that are lost if they go on. Waiting is the price of allowing for one old disk.
