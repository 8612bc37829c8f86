# Where the suite's time went

**Problem.** `scripts/test` took 20 to 33 minutes, so it was seldom run whole. The aim was 12 minutes on 32 cores, with no case
dropped and no limit loosened. At `6bd6e28e` it took 1,392 s: 677 s for the cores, then 715 s for the Python tests, with Go's swarms (493 s) beside them.

All figures are single runs on 32 cores that other work shared, at load averages of 30 to 105.

## What each change gains

| Change | Before | After |
| --- | --- | --- |
| The simulator runs without the race detector. One story still runs under it, for `RunMany` | 624 s | 78 to 102 s |
| So does the conductor, whose tests start no goroutine. The planner and the pipeline too | 66 s | 9 s |
| The harness of `test/outside` makes every test parallel. About 30 had run one by one, before the others could begin | 498 s | 197 s |
| Five parents of parallel subtests in `test/endtoend` are parallel themselves | 319 s | 244 to 253 s |
| uv compiles what it installs. With `PYTHONDONTWRITEBYTECODE` set, each process had compiled torch and transformers again | 14.5 s an import | 5.6 s |
| A Python test's peers are killed when it is over. Each goodbye had waited 2 s or more for an archive | 1,286 s of 5,887 s in teardown | all tests sum to 4,717 s, with the row above |
| pytest has 24 workers, and deals one test at a time | 611 s with 12 | 241 to 260 s, with the two rows above |
| ruff, mypy and the installation run beside the cores | | 13 to 68 s off the longest path |

The whole took 407 s in a fresh clone, with warm caches of Go and uv.

## What was tried and left

- **24 of a package's tests at once, not 8.** `test/outside` took 108 s and `test/endtoend` 149 s, but Python ends later than either anyway.
  The ledger's tests compute more than they wait. They took 143 s, not 129, and slowed each other so much that a write of 1,024 receipts ran into etcd's time limit.
  That test takes 2.6 s alone, and took 19 s.
- **Sharing swarms among the Python tests** was not built. A swarm takes 9 to 12 s to elect, plan and rehearse, but uses hardly any processor meanwhile, so workers hide that.
  And a run has one history, so tests could not share one without depending on each other.
- **`testing/synctest`.** The guess was that many tests only wait for clocks. The long waits are on real sockets, etcd and other processes, which a bubble cannot hold.
  No other test that waits takes over 3 s, and none is on the longest path. So none was moved.
- **Running the cores beside the swarms** would save 100 s, and [has starved them before](bugs/test-script-starves.md).

## A test that was wrong

`TestACoordinatorIsNotHeardInTheHeartbeatsOfItsSuccessor` failed once. A killed coordinator counts as sound for 700 ms after its last heartbeat,
and the test assumed that its successor needs longer than that to start. It now waits for the silence first.
With the check of a heartbeat's sender taken out of the product, it fails five times of five.
