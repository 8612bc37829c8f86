# Checks that had been weakened

A model's reading of `15125bd6` found these. Their state is from reading the changes since, and one with no change to point to is open.

| | State |
| --- | --- |
| W17 | Open: nobody has checked that the earlier deal counted in no stage. |
| W18 | Restored: `spares` has its first deadline, and passes. |
| W19 | Restored: 2 Gbit/s and 6 GB. It was not run at that size again. |
| W20 | Restored: the guard's trials use the default sharing. |
| W21 | Replaced: no weight is cut, and `NEWCOMER_TIMES` is gone. A false weight and a flipped sign have marked tests. |
| W22 | Restored: the case is drawn regardless, and has two marked tests. |
| W23 | Restored: only synced copies count, and K78 is fixed. A late objection is excused only if some machine rounds differently. |
| W24 | Restored: the 3 s are gone, and `checkReplaced` counts the copies left. A forger passes for a copy only if it claims one. |
| W25 | Partly restored: `checkGoodbye` judges each leaver. The other four are open. |
| W26 | Open: one stage's work excuses all. They do all wait for it, but no narrower excuse was tried. |
| W27 | Open: the raised limits stand. Meeting the old ones is work on speed. |
| W28 | Open: the kill strikes at one moment only. |
| W29 | Open: the joiners still come later. |
| W30 | Open: resting peers are still spared. |
| W31 | Restored: `a_follower_stops_a_faulty_member` no longer asks for the excuse. `is_believed` is still in the rules. |
| W32 | Replaced by a rule: [nobody rests without an archive](../bugs/resting-peers-keep-no-copy.md). The old trial is not back. |
| W33 | Replaced by `TestALoneMembersDisputedResultCommitsOnlyIfAnotherWitnessBearsItOut`. |
| W34 | Replaced by `TestALastStateThatNobodyHasSavedFailsTheExportUntilTwoNewcomersReplayIt`, and the marked `TestAForcedOldDiskLosesNoReceipt`. |
| W35 | Partly restored: any cut fails. The reference still takes the trainers' word for lost microbatches. |
| W36 | Replaced: `--guard` turns it on in any training story, in the suite and in `scripts/sweep`. Other seeds still run without it. |
| W37 | Restored: the audit and the lab fail on any cut. |
| W38 | Partly restored: any false mean fails the simulator. The lab was not read again. |
| W39 | Restored: `wasFull` goes by the simulated disk, and 11 s, as it first did. |
| W40 | Partly restored: `one_batch` compares the stages by the trainers' records. The allowance for each attempt is open. |
| W41 | Partly restored: a story goes on after it has only lost time. Avoidable drops in storms are still only counted. |
| W42 | Replaced by a marked test of one seed and its symptom. The seeds of promise 4 have none. |
| W43 | Partly restored: two marks match the abort's reason, the third's bug is fixed, and Python's has its own exception. The slow joiner's still accepts any stall. |
| W44 | Open: only one cause of a sound peer's drop has a marked test. |
| W45 | Restored: the suite runs eight short swarms of the audit, and thirteen planted bugs. |
| W46 | Restored: `scripts/test` names every skipped test at its end. |
| W47 | Partly moot, as the guard has no ceilings now. The refinement for noise is open. |
