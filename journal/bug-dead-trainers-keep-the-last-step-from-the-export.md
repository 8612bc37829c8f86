# Peers whose trainers had died kept a run's last steps from the export

**Fixed.** PROMISE

**Found by** a tester of the fixes for states, on real processes.

**How it showed.** Two of three trainers died, but their peers stayed up. The third trained six more steps and stopped politely. It waited a minute in vain, and the export was six steps old unless the organiser trusted it.

**Cause.** Any peer that answered was expected to check the last member's state.

**Fix.** A peer counts as gone for that if it was no member of the last step, and its trainer has been behind for 30 s without coming further or asking for anything. One that has differed from that member still counts.

**Test.** `TestTheLastMemberToPartWaitsForNoPeerWhoseTrainerHasDied`.

**Cost.** The leaver waits up to 30 s. A live trainer that is behind and says nothing for that long is taken for dead too, so the export then rests on one replica's word, and says so.

**What failed.** Believing the leaver was not enough: its state was then withheld, as two recent members might still save theirs.
