# A joiner on a trickle stays out, although the deadline that it was told is set

**Open.** STUCK

**Found by** the check of the promises, on real processes.

**How it shows.** There is no fault. Four members make a step in under 1 s. A joiner's downlink has 0.4 Mbit/s, so a result of 400 kB takes 8 s, and the state of 300 kB 6 s.
It is told `--deadline 22s`. With that set, it is not in after 240 s, and is told nothing new. That happened in every run. The others train on. With the same ratios at 1.6 Mbit/s, it was in after 90 s.

**Cause.** Only a part is known. A fetch passes over a holder that has sent nothing for 1.5 s (`holderPatience`), and asks others for its chunks. On a trickle that several holders share, a sound one
is silent for that long, and its chunks then come twice. On real processes a fetch received up to 2.9 times its size. The deadline that is told does not allow for that.

- **Shown in the simulator,** on one seed and with 22 s from the start: the joiner gets in beside two founders, but not beside four. With a patience of 15 s, or a deadline of 44 s, it gets in beside four too.
- **Guessed:** that the same keeps the real joiner out, and that abandoned fetches add to it. It begins a new state at almost each step, and each chance that it misses makes the next take twice as long to earn.

**Test.** `TestAJoinerOnATrickleGetsInHoweverManyHoldTheState` is expected to fail.

**What failed.** A patience of 15 s, in one run on real processes. The joiner was told 19 s, and got in, but only after 215 s. One run cannot tell that from luck. Every dead holder would also hold its chunks up ten times as long.

**Not tried.** To pass a holder over only while the downlink has room, or to ask fewer holders on a slow line.
