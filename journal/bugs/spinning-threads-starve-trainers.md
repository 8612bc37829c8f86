# Trainers that share a busy machine starve each other

**Fixed.** Lost time

**Found by** typing the README's real model on a machine of 32 cores that others were using. After 7 minutes it had made no step.

**Cause.** That example starts four torch processes. Each has a thread for every core, and OpenMP's threads spin while they wait for one that has lost its core.

**Fix.** `volunteer` and `archive` give their scripts `OMP_WAIT_POLICY=PASSIVE`, unless it is set. Started again with that, the example made its 10 steps in about 4 minutes. Others' load changed too, so that is no fair timing.

These are seconds for a pass through 30 layers of width 576, with four threads a process, all on the same four cores. The two took turns, three times, while the machine's load was about 200.

| Processes | Spinning | Passive |
| --- | --- | --- |
| One | 1.20, 0.68, 0.56 | 0.68, 0.24, 0.31 |
| The slowest of three | 2.37, 3.14, 1.93 | 0.45, 0.54, 0.42 |

**Cost.** Waking a thread takes longer than spinning, so a lone CPU trainer on an idle machine may be slower. That was not measured.

**Test.** `TestAScriptsThreadsSpinOnlyIfItsOwnerSaysSo`.
