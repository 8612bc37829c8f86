# A resumed Lightning run skips the rest of a stream that has a length

**Open.** WRONG

**Found by** a model that tried to break the fixes to the streams' places, on real processes.

**How it shows.** After a resume from its checkpoint it read sample 6, skipped 7 to 9, and began a new epoch. A stream without `__len__` goes on rightly.

**Cause**, by reading. eab89975 has probably caused it: `_Unread` has no length, beside the restored progress. That fix stays, as every restart repeated the whole stream before it.

**Fix.** None was tried.

**Test.** None yet.
