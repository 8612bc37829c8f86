# With a few hundred trainers, nobody was dealt samples

**Fixed.** HANG

**Found by** the review of `394f3b0`.

With coordinators 100 ms apart, 640 trainers got 43 deals in their first 20 s, and none after that.

**Cause.** Each deal held one lock over a read and a write. Once the queue was as long as a call's 8 s, whoever got the lock had no time left.

**Fix.** All who wait to change one record share one read and one write (`records/update.go`), which last for as long as any of them waits.
That holds for recipes and first weights too. A follower passes a deal on to the leader, as it would lose every race for the record.
No place is reserved ahead, so only those of a call that fails are lost.

**Test.** `TestEveryTrainerOfACrowdIsDealtSamplesOfItsOwnThroughALeadersDeath`.

**Cost.** A call may wait for the batch before its own: four round trips at most, in place of two.

**Attacked** by somebody else: by reading, for a batch whose write is lost, overtaken or left by its callers: no number is given twice. But [an old disk](old-disk-deals-again.md) did that.
