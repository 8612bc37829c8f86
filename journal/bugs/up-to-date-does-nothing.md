# `--up-to-date` did nothing

**Fixed.** HANG

**Found by** a model testing a real run from outside.

**How it showed.** The coordinator went on waiting, and advised that very flag.

**Cause.** The command read the flag, and never passed it on. The tests of the word set it in Go, and that of the flags stopped at the parser.

**Fix.** It is passed on. No other flag is unused.

**Test.** `TestTheOrganisersWordReachesTheCoordinator`, `TestEveryFlagIsUsed`.

**Cost.** None.
