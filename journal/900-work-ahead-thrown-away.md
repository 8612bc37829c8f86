# Work ahead that was thrown away

**Problem.** `test_nothing_that_a_changed_copy_has_computed_counts` failed in one whole run of the suite, with weights 0.003 from the reference's. Repeated at a load of 60 to 100, it failed once in 54.

**Wrong guess:** that something computed on the changed copy had counted. Nothing had.

**Cause.** The trainer with the changed copy gave step 4 up, and loaded the state. Its copy for step 5 was sound, and it had sent that step's first outputs on.
If step 4 was then decided between two calls of `step()`, the second call applied it while catching up, saw another state than before, and closed all its work. So step 5 needed a repair too, for no fault.

With overlap each replica computes at its own guess of the weights. The next stage had counted gradients of the first replica's outputs, and the repairer's were of its own guess. That is [what a repair with overlap means](661-a-stage-that-repairs.md), but the test's reference has one route for each microbatch.

**Fix.** Work ahead is closed only if catching up has loaded another state. Steps that were only applied leave it as they do on the usual path, where its premises (the stage, the doubts and the count of updates) decide.

| | Before | After |
| --- | --- | --- |
| A new test, which waits for that decision between the calls | 5 of 11 failed | 0 of 24 |
| The old test, unchanged | 1 of 54 | 0 of 82, and none had a repair in step 5 |

## The reference was wrong too

Any other repair, as after a stall on a loaded machine, would have failed these tests in the same way. `test_replicas_and_a_joiner_match_one_process_through_an_abort` did so once.
So the reference now follows the routes that were really taken. `trails.py` notes the tensor that each counted pass took, and finds the trainer that gave those very bits. The reference then computes both replicas' guesses by its own arithmetic, as before.

The tolerance is unchanged, at 2e-5. A second reading found the new reference as strict. It also removed a demand that routes differ only where a receipt lists a repair, since a slow worker may shed a microbatch without one.
A new test throws a replica's finished work away. In each of 20 runs, two to four microbatches had another route in one stage than in the other, and the weights matched.

## Other failures of the suite under load

One whole run beside 13 storms, at a load of 150 and with a stalling disk, failed these:

| Test | Cause | Change |
| --- | --- | --- |
| `test_a_run_lives_from_an_invite_to_a_published_model` | [A stage's only peer could not begin an edition](906-a-precedent.md#what-it-costs) | The product, with a test that hung before |
| `TestAPartingPeerWaitsOutARollCallForTheArchive` | After 10 s of silence a leaver gave up at once, though a coordinator was back | It now waits 3 s for one more dial |
| `TestABackupOfAStoppedCoordinatorFailsOnlyIfItsRunHasAState` | A killed coordinator's worker still held its port | A backup reads the disk if the call fails and the folder is then free |
| `test_reading_the_steps_amid_an_update_loads_nothing` | Its three steps took over 3 s, so the lone trainer was rightly asked to replay them | The test allows that replay, and still no other load, nor any within a read. A pause of 3.5 s between steps brings the replay about |
| `TestLongLogs` | A coordinator logged that its disk did not answer, and three restarts then outlasted the test's limit | None |

In the next run, beside four storms and the README's model, `test_coded_activations_are_smaller_and_close` failed. Three of its four trainers, which share a process, were silent for 3 s at once. That stall was not traced, and nothing was changed. Alone, the process stalls for 0.3 s at most.

## A guess from nothing

On an idle machine, `test_muon_with_a_decay_that_an_edition_orders` ended 6% above one process's loss, with two stages and overlap, where it allowed 5%. In 84 repeats the gap followed from what the last stage had guessed step 2's weights from:

| Microbatches of step 1 | Runs | Gap in the held-out loss |
| --- | --- | --- |
| Two | 8 | -0.4 to -0.5% |
| One | 71 | 0.7 to 0.9% |
| None | 5 | 6.0 to 6.3% |

All three are allowed, so the test was wrong for the third. It now also takes one process through the gradients at the very weights that the trainers guessed, and wants the same weights within 0.1% of their move, as it does without overlap.
The bound of 5% stays for the first two cases, and a second reader asked for one of 8% in the third. Before that was added, 66 runs passed, of which three had the third.
