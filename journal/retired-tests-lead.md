# Retired tests: Python

| Old test | Invariant | New test |
| --- | --- | --- |
| `test_trainers_that_have_only_loaded_their_statistics_do_not_vouch_for_each_others` | 4: a file's author is one that had weight, whatever bytes idle trainers share | `registrar`: `TestEveryKeyIsDrawnInTimeAndAnAuthorHasHadWeight` |
| `test_two_replicas_that_differ_both_recompute_their_state` | 9: a tie drops nobody | the same name. It reads the sides from the abort, and checks that each was given other weights. |
| `test_looking_ahead_calls_no_hook_outlives_a_nan_and_hides_no_change` | 5: a lone member computes twice | the same name. It counts distinct updates, and checks that no hook runs while a step is under way. |
| `test_newcomers_make_the_last_step_of_a_deserted_run_exportable` | a polite leave makes a checkpoint | the same name, with the first volunteer killed |
| `ledger`: `TestAReleaseStillSpeaksTheVersionBefore` (was expected to fail) | none: the promise is withdrawn | `TestAnUpgradedCoordinatorSaysThatItWaitsForOlderOnes` |
