# A run's life, played

## The problem

Published code, editions, caps, bans and exports had each been tested alone. `scripts/checks/life/play FOLDER` plays them in one run, from a built wheel, and `test_life.py` is its short form.
Four volunteers train in two stages. One reaches a cap and one is banned. Then the code gains a z-loss, another rate and more decay, and the microbatches go from 4 to 6.

At the end, one process makes the model again from the receipts. Its *distance* from the published model is given as a share of the way that it has come.

## Does the distance see mistakes?

In the short form, with a Llama of 0.1M parameters, the bound is 1e-4.

| Replay | Distance |
| --- | --- |
| Right, in four runs of 11 to 36 steps | 1.3e-6 to 3.3e-6 |
| Without the z-loss | 4.4e-4 |
| With one microbatch too few in one step | 2.8e-3 |
| With the new code one step late | 2.7e-2 |

## What it found

- The ready trainer gave a proxy no password, so a volunteer with a cap could fetch no sample.
- Banning a stage's only member held the run for a whole deadline, in case it came back. A peer that leaves at its cap still does, as that looks like a restart.
- One run ended at 1.4e-2. The ban had cost a ring's first stage a member in mid-round. A microbatch visits that stage twice, at any two peers, and the replay knew only of the first visits.
  Of the four sets of second visits that the receipt's weight allowed, one gave 2.0e-6. So the run was right, and `Work` now has `ends`.
- With two volunteers killed in mid-round, a run then ended at 6.5e-2. The dead one had had only second visits, and the receipt said that nothing was lost. It now counts both.
- A third ended at 6.9e-2. The guard had cut an honest member's weight from 126 to 4.7 in one step, and the replay had taken no weights from the receipts. With them it gave 1.7e-6.
- A receipt counts what a stage has lost, but does not name it. For such a step the replay needs the members' logs too.
- Measuring a link is dear for a small cap. A volunteer with 2 Gbit/s and 6 GB had used 5.2 GB before its first step, and left. That ended the first full run, which now has 1 Gbit/s and 5 GB.

## The full form

One run, with SmolLM2-135M and samples of 64 tokens, on 32 cores whose load rose from 13 to 300. Each trainer had four threads. The folders, 20 GB in all, were in memory,
and the volunteers linked their packages from a warm cache. The wheel was built before the receipts counted second visits.

| | |
| --- | --- |
| The whole life | 245 s, of which 32 s were the replay |
| Steps | 9 of 9 committed, with 2,362 tokens, mostly in 7 to 10 s each |
| The cap | 4.91 of 5 GB |
| The ban | Its step committed without that member. A new key was refused. |
| The change of code | 48 s between two commits, of which the checkpoint took 19 |
| Held-out loss, on 16 samples | from 3.006 to 2.850 |
| Distance | 1.2e-5. The bound was 2e-3, and is now 1e-4. |
