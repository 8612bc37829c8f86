# The ledger's tests starved beside the swarms

**Fixed.** FLAKY

**Found by** the suite, in three runs of three. In the last, nothing else ran on the machine.

**How it showed.** Coordinators did not join within a minute, and said that their disks did not answer. Timers of four tests fired within 50 ms of each other, after 19 s of silence, while other packages went on. So the whole process had stood still.

**Cause.** With `sched_autogroup_enabled`, Linux shares the cores out equally among process sessions. The suite is one, and a program that is started detached is another. The ledger's tests run dozens of etcd servers inside their own process, under the race detector.

| The same tests, on 32 cores | Cores that they got | Passed in 35 s |
| --- | --- | --- |
| Beside 110 busy loops in their process session | 2.4 | 12 or more |
| Beside 110 busy loops, each detached | 0.3 | 1 |

That this is what stopped them in the suite is inferred. The first guess was wrong: while 11 GB were written out, no small sync took over 0.24 s.

**Fix.** `scripts/test` runs that package as a part of its own, alone. No test, limit or wait has changed. It adds that part's time to the suite's.

**Left.** The other real-time tests still share one process session.
