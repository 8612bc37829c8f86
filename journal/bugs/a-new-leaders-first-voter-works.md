# A bent trainer worked if a new leader heard it first

**Fixed.** WRONG ANSWER

**Found by** [a second reading](../835-a-second-reading.md), with a scripted leader.

**Cause.** [The jury](../741-a-known-answer.md) was in the leader's memory, and its only voter was always right.

**A first fix** had a trainer that waited let 15 s pass before it answered a new leader. A bent joiner still worked for about 10 s.

**Fix.** [The ledger keeps the answer with which each stage last worked](../906-a-precedent.md), and no trainer works before a leader has heard it.

**Tests.** `test_a_bent_joiner_waits_though_it_is_the_first_to_reach_a_new_leader` has real processes, and replaces the test of the 15 s. Also `test_a_trainer_does_not_work_before_a_leader_has_heard_its_answer`, `TestItDoesNotMatterWhoReachesANewLeaderFirst` and `TestNoSilenceLetsAnotherAnswerPrevail`.
