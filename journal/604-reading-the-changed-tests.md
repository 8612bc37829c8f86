# Reading the changed tests

A model that wrote none of them read the lines that have been changed in or deleted from tests, judges and checkers since `009f696a`. Was the old one wrong, or outdated by a rule? Is the new one as strict?
New tests were not read. [The ten checks that were loosened earlier](lists/weakened.md#loosened-between-15125bd6-and-009f696a) have a table of their own.

## Not as strict, and left so

| Change | |
| --- | --- |
| `TestTieSeeds` excuses seed 44, for one symptom | A seed that passed now meets [an open stall](bugs/unsaid-ends-leave-no-last-checkpoint.md), and a marked test has it at the old strictness. Its retakes went from 0 failures of 150 to 5, which is unlikely to be chance, and the cause that [520](520-one-core-for-the-peer.md#seeds) guesses was not tried. `export` refuses, and no step is lost. |
| `rough` 5500145 is now marked | It failed 5 retakes of 12 before the change, so it had passed by luck. So may the three seeds with a target that lost their marks. |
| Marked seeds search retakes | Symptoms such as "no 2 rounds in a row" fit any stall, so a retake may show another bug than the one named. |
| Three marked seeds are gone, and so is one script's mark | `states` 970000149, 801018416 and 970004130 no longer show. They and [fast joiners](bugs/fast-joiners-trail-three-slow-members.md) are open with no test. |

## Tightened

| Change | What was loose | Now |
| --- | --- | --- |
| `wantNoRetakeToShow` | It passed over every other violation, a lost step included. The old tests failed on any. | It passes over stalls alone. |
| The rogues' new vices | They took over seed 7, the suite's only one with times -10. | `TestRogueSeeds` runs 14 seeds, which have every vice. |
| `skipsToHelp` | It excused an abort in any stage of two that has an archive, even a sound one. | `status` must have said since the last commit that the stage waits. The promises now name that abort. |
| The coder's bias | Large values were left out, and equal ones could be off by 0.1%, where `coding.md` says 0.03%. | Beyond what chance explains, large ones are within float32's last two bits, and equal ones within 0.03%. In 30,000 steps those were off by 0.028% at 1 bit, 0.029% at 2, and under 0.001% at 4. Whole bits had no such bias, so `planning.md` no longer says "without bias". |
| `test_a_loader_gets_its_state_between_epochs_too` | It was deleted, though it passes. | It is back, under a name that is true. |

## As strict

| Change | Why |
| --- | --- |
| [The real job's bad volunteers](512-the-bad-volunteers-test.md) | It keeps the last test whole, and adds a run as planned, and two bounds. |
| `test_restarts.py` expects refusals | Eleven old cases were run on the new code. Ten end in "cannot be resumed", the other deleted test among them, and none in a wrong model. The eleventh is above. |
| `peer/stage_test.go`, and four tests of `test_blind_spots.py` | The peer no longer presumes a stage. `test_local_api.py` has each case on real processes, unmarked. |
| The rest of `test_blind_spots.py` | Two marks went with [their arguments](603-attacking-the-arguments.md). A teacher needs `model=` by a rule, and the refusal without it has more cases than before. |
| Two tests of `olddisk_test.go` | They demanded that a trainer without a history goes on. They now demand the refusal, and one that it goes on once it names its history. |
| Marked tests of old disks and lone members | Production has a passing test for each that it fixes. The rest went with the arguments. |
| The marked test of the noise | It demanded the impossible. Its successor allows one outcome. |
| Seven marked tests of `guard_test.go` | None is in a pipeline or on dealt samples, so the argument covers them all. |
| `loss=1` in some 25 scripts, "untold" as a loss of 0, the mean loss with the guard off | A step needs a loss now. A constant one gives the guard no excuse, and 0 travels as none. |
| Constants that follow rates | 8 bits became 7, and each limit moved with the size. One comparison is 50 times finer. A rate of deaths was doubled, and a proven rate cut from 3 to 2.75, to stay on the same side of a choice. |
| `draft_test.go` spoils another byte | With the old byte the result is still right, and only the count of whole frames differs. |
| Tests of whole bits' encoder | It is deleted. Rates have tests of their noise and corrections, and stored results of their decoding. |
| The lab's judge | It holds a member to the hand-in that counted, and no longer to its first. It also refuses too many microbatches, and a fault that found nobody. |
| Seven mishaps in hooks count by an iterator or a queue | A hook that depends on a list which it changes is refused now. The peers, the updates and the sizes are the same. |
| A key that returns after a restore | It now keeps the invites by a flag, as by default they end. A test that was marked has the default. |
| A planted bug of the new step may show as an honest seat that is fenced | That takes the place of a standstill. Both are broken promises, and both the search and the storms must still find one. |
| `TestABackupCannotSignCode` | It has moved, and is unmarked in production. A trial keeps one key. |
| `forging` skips the optimizer's rehearsal | A trial assertion that it still forges held in 19 cases of 22. The other three also wrap a second peer, which makes no first state, and they demand the forgery's refusal. |
| The trainer's tests skip their waits for a server | They note each, and the test of a rate limit asserts the same ten as before. |
| The audit is a trial by default | That is what it was. Production adds a rule, with a planted lie. |
| The simulator's judge in production | Its longer waits and its excuses for an export apply only there. |

## The archive that seemed to delete a state

`custody --target` 960005518 was traced on `009f696a`, by printing the archive's files as the judge objects. It has two files of step 3 with the same bytes, and removes one. By the disk itself, the stage still comes to step 3.
The other had been deleted once, and came back with an old disk, and the judge never listed it again. **No loss.** The judge now lists such a file, and with that change alone the seed passes there.
