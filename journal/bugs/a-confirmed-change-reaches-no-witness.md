# A confirmed change reached no witness

**Found by** a model testing `recover` from outside.

**It showed** as a `set` that was lost with the disks two seconds later. In a paused run a `rekey` was copied only after a minute.

**Cause.** Witnesses copied in their own time.

**Fix.** The coordinator asks up to eight connected peers to copy at once, and the command succeeds when one has. After 20 s it fails, and says that the change is stored but not safe. Peers of 0.3.0 are not asked.

**Test.** `TestAConfirmedChangeOutlivesTheDisk`.

**Cost.** Some tenths of a second for each command.
