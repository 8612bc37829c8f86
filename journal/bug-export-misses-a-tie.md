# With no coordinator to ask, `export` misses a tie that the archive was off for

**Open.** WRONG

**Found by** a reviewer of [the archive's record of ties](bug-export-offline-gives-a-voided-state.md), by reading. The test below then showed it.

**How it shows.** A replica goes wrong while it is alone, and the archive takes its state and stops. Another replica returns and ties with it. All coordinators are shut down, and `export` gives the state that the tie took back.

**What was done.** `export` now warns of just that, for each state that no second replica has borne out, and says to start a coordinator. With one, it passes the state over.

**No fix is possible** that keeps the export's promise to work without the archive and the coordinators. Take two runs that are alike until the archive stops. In one the lone replica is sound, and nobody returns. In the other it is not, and there is a tie.
The archive's folder, which is all that `export` has, is the same in both, as far as anything can check. It must give that state in the first, and must not in the second.

To refuse in both, unless given `--trust`, was not built: every run with a stage of one would meet that with no fault at all, and the organiser would know no more than the warning tells. It is one more way in which [a lone replica is believed](bug-lone-replica-is-believed.md).

**Test**, expected to fail: `TestAnExportWithNoCoordinatorPassesOverAStateThatATieTookBackWhileTheArchiveWasOff`.
