# A lone coordinator whose syncs took 2 s committed nothing

**Fixed.**

**Found by** a model testing the system's limits from outside, with `strace` delaying each sync.

**How it showed.** No step committed in 180 s, and the coordinator mostly restarted itself.

**Cause.** A write was given up after 3 s. It stayed in the disk's queue, and its retry stood behind it with 3 s again.

**Fix.** Each try that times out gives the next twice its time. A write's first try, and a claim, get what writes have lately needed.

**Test.** `TestWritesGetThroughASlowDisk` has a disk that takes 5 s for each write, in turn. With a fixed limit nothing is stored in a minute.

**Cost.** After a slow spell, a proposal that Raft has dropped without a word is repeated later: after 48 s at worst, where it was 3. A change of leader still ends a try at once.

**What is left.** Such a run is very slow: a write took 14 s, and two steps about 45. etcd syncs its database twice in every 100 ms, and holds a lock against readers and writers meanwhile.
A longer `BackendBatchInterval` should mend that. It was not tried, as it changes what every restart has to replay.
