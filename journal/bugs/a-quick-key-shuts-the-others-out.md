# One quick key commits alone, if the others compute for longer than the deadline

**Open.** SECURITY

**Found by** reading, while [the early hand-in](an-empty-hand-in-aborts-every-step.md) was fixed.

**How it shows.** One key hands in a vector with a weight as each step opens. The others miss the deadline. After at most one abort, every step commits with that key alone, and the others' work is thrown away.
Each of them is told `dropped`, and why.

The guard does not judge a lone member, so a hostile one chooses those steps' gradients, up to 1,000 times the usual norm. A computing archive applies them too.
With the defaults, all others must take over 2 minutes. When an edition begins they all restart, but no hand-in counts until [its settings are fixed](../232-published-codes-settings.md).
If one peer gives those, or the run returns to an earlier edition, that can be before the others have started, and a longer deadline may not help.

**Why it stays.** That is what the third promise asks for beside stragglers, and nothing tells a made-up gradient from a fast machine's. A deadline above a step's computing prevents it.

**What failed.** In `65d4df40`, a lone member's step aborted while two more trainers were there, and those aborts earned it a hold. The test below passed.
But two idle trainers then stop a sound one for good, and `TestAWitnessThatAloneDisputesTheResultAbortsNoStep` failed. It also did nothing against two keys, or in a pipeline.
[A hold](../240-who-may-begin-a-round.md) on such a key would have a sound member wait for stragglers.

**Test.** `TestOneQuickKeyWithAWeightShutsNobodyOut` is expected to fail.
