# A trainer that slept for a few steps died of `FileNotFoundError`

**Fixed.** CRASH

**Found by** the review of `394f3b0`.

A reply names a file, which the peer deletes a few steps later. The trainer assumed that it was still there.

**The fix.** `vectors.held` opens every result and state, and holds it while it is read. One that is gone is `Unavailable`. `Replica.catch_up` bears that from any of
its parts, and `Peer.average` asks for the result again. Time asleep does not count towards `timeout_s`.

**Tests.** `test_a_trainer_that_sleeps_until_its_result_is_gone_catches_up`, `test_an_average_whose_file_is_gone_is_asked_for_again`.

**Cost.** None.
