# A member that dies after its upload leaves a step on two disks, beside idle peers

**Fixed.** PROMISE

**Found by** a model testing the copies of a result from outside, five times of five.

**How it showed.** Of five peers, three hand in. One of those is killed after its upload, and stays a member. The step commits on two disks, and the two idle peers are never asked, though three disks are promised if the stage has them.

**Cause.** Witnesses were called by the number of members, whether or not those could keep the result. A member with a full disk did the same.

**Fix.** They are called by the number of members that can. The first try did so only at a tick, and a report of a full disk then committed the step before that.

**Test.** `TestAnIdlePeerKeepsTheResultForAMemberThatCannot`. On real processes, three such steps of three now have a third copy before any trainer is answered.

**Cost.** Such a step waits for one more download.
