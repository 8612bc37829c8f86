# A planted break of the sketches' check is not caught

**Open.** FLAKY

**Found by** running the simulator's tests with `-plant`, which the suite omits (K114).

**How it shows.** "A forger's sketch goes into the record" fails. With that break, the first seed to fail was 722, and against invariant 6, not 3: a replica handed in on a doubted state. That seed passed without the break, and was not traced.

**Left to try.** Script a forger that authors a true file under a false sketch, as the dice seem not to draw one.

**Test.** That subtest of `TestPlantedCheckpointBugs`. It is not marked.
