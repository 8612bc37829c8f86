# Two fuzz targets failed on stale assertions, and one knew too little of the protocol

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

**How it showed.** `FuzzRead` of schedules and `FuzzCalls` failed within seconds. `FuzzHear` never had a target, bounds, sketches, guests, an archive or a large stage.

**Cause.** `FuzzRead` demanded that an owner is a member and that every group is covered, which guests and excerpts have made untrue. `FuzzCalls` kept one stranger's connection, which a coordinator ends after a few kilobytes.

**Fix.** `FuzzRead` demands an owner that is not dropped, and cover wherever the schedule lists a group's members. `FuzzCalls` dials anew for each input, and now sends a peer's bytes to every call too.
`FuzzHear` draws all that it lacked, and a second stage. The new `FuzzLies` has one peer garble its reports and frames in the simulator's stories, and `FuzzRebuild` tries the door.

**Tests.** Each of the five ran for five minutes on one or two busy cores, and found nothing: 2.1 million inputs, 21,000, 7,200, 2,500 and 1.9 million.

**Left.** `FuzzLies` judges only panics, split outcomes and hard ends. Any other broken promise ends its story, so it does not show that a run recovers.
