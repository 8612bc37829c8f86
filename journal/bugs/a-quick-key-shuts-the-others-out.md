# One quick key commits alone, if the others compute for longer than the deadline

**Open.** STUCK

**Found by** reading, while [the early hand-in](an-empty-hand-in-aborts-every-step.md) was fixed.

**How it shows.** One key hands in a vector with a weight as each step opens. The others miss the deadline. After at most one abort, every step commits with that key alone, and the others' work is thrown away.
Each of them is told `dropped`, and why.

**Why it stays.** That is what the third promise asks for beside stragglers, and nothing tells a made-up gradient from a fast machine's. A deadline above a step's computing prevents it.

**What failed.** Nothing was built. [A hold](../240-who-may-begin-a-round.md) on such a key would have a sound member wait for stragglers.

**Test.** `TestOneQuickKeyWithAWeightShutsNobodyOut` is expected to fail.
