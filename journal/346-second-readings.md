# Second readings of the tests that the new rules changed

Where a rule outdated a test or a judge, a model that had written neither read its replacement. Most are as strict, or stricter. These are not.

| What | How it is weaker | Now |
| --- | --- | --- |
| `TestNoTrainerIsGivenTheNaNsOfALiarThatIsTheOnlyMember` | The step aborted for want of voters, so the NaNs were never met. | Restored, with one honest trainer |
| `bundle_test.go` | It had lost its oversized binary file. | Restored |
| `TestWhatIsSentIsWhatGitDoesNotIgnore` | It excused a clone in an ignored folder, which hid a leak. | The excuse is gone |
| `TestCutsThatAreFoundOneByOneHoldNoRoundPastItsDeadline` | Its peers now get a result once nobody lacks a part. That is fair, but the old script, which never gave one, fails. | Left |
| The simulator's `checkShortfall` | It counts dropped peers without a vote as missing, and no punctual newcomer as present. | [Replaced](370-stricter-judges.md) |
| `checkQuorum`, and the audit's `enough_weight` | They count members that have no vote. | The simulator's is replaced. The audit's no longer counts weightless members, but still counts newcomers. |
| `checkHold` | It excuses any key's hold after a shortfall. | Replaced |
| `judge_disks.go` | One copy passes at a commit if the other members are faulted. | Replaced |
| `judge_archive.go` | It accepts copies that have since gone, and resets its clocks on the product's word. | Replaced, but amid faults it still resets them |
| The audit's `nothing_lost` | It excuses every unconfirmed member, and demands no archive. | Open |
| `FuzzHear` | A volunteer no longer sends an archive's reports. With those, a run could stall. | Left: a coordinator strips them, in `sanitize.go` |
| `TestAPeerThatIsBack…`, in `pipeline` | It lost its case of an interrupted trainer. | Replaced by `TestTheSumsShowWhatAnInterruptedTrainerHasLost` |
| `TestTheRealJobPutsOutItsBadVolunteersAndNobodyElse` | Its placement is random, so the planner is not tried with bad volunteers. It also has 30 rounds in place of 18, and lets spoilt steps abort. | Open |
| `train`, in `endtoend` | Its third peer weighs nothing. | Left |

Not read by a second model: the set-ups of `TestNoTrainerIsGivenTheNaNs…`, `TestALastStateThatNobodyHasSaved…`, `TestAnExportRefusesAStepThatARestoreHasLost`, `TestAForcedOldDiskLosesNoReceipt`,
`test_a_run_that_was_begun_with_other_room_goes_on` and `test_an_export_has_the_config_of_its_own_step`; the simulator's `checkRounding`, which now ignores checkpoints that were stored after a hand-in, and two successors of deleted tests in `checkpoint`.
The conductor's tests of deposits and of split steps were read mostly by name.

[Later changes](376-second-readings.md) were read too.
