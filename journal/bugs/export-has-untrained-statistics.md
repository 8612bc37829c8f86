# An export had the running statistics of peers that never computed

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** Beside two workers, two peers got no microbatches. The export of a model with batch norm had a loss of 2,320, where the workers had 0.007.

**Cause.** Statistics do not follow from the results. Idle peers keep those that they loaded, and so save the same bytes, which were preferred as two keys'.

**Fix.** An idle trainer whose part has statistics makes its bytes its own. Among one key's states of a step, an idle member's comes last. If no keeper has computed, the heaviest member saves too.

**Test.** `TestTheStateOfAPeerThatHasComputedIsSavedAndPreferred`. Python: `test_an_export_has_the_statistics_of_a_peer_that_has_computed`.

**Cost.** In such a stage one more peer may save each step, and with one worker a state rests on one key's bytes.

**Fixed later.** [An idle peer's state was still taken](idle-peers-statistics-are-taken.md) if no worker's of that step was there when it was fetched.
