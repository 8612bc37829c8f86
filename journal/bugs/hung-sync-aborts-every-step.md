# One disk that hung aborted every step of a small stage

**Fixed.** HANG

**Found by** the review of `394f3b0`.

**How it showed.** With one of three peers' syncs delayed by 60 s, there were 11 aborts and no commit in 100 s, and no receipt named the peer.

**Cause.** A keeper counted as able until it reported a failure.

**Fix.** It is unable once it has held the result for 2 s, or an eighth of the deadline, without having it on disk, the deadline has passed, and another keeper is done.
If too few are left it is dropped, and the receipt says to check its disk. Later rounds do not wait for the deadline, until it has synced a result again.

**Tests.** `TestAKeeperWhoseDiskHangsIsDroppedFromASmallStage`, `TestNobodyIsDroppedWhileAllDisksAreSlow`, and the simulator's story `hitches`.

**Cost.** Each round still gives that disk its chance, and is then retried: the same trial now has 43 commits and no abort, where a paused peer allows 376.
