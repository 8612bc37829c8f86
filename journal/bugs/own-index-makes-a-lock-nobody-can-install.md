# The organiser's own index made a lock that nobody could install

**Fixed.** PROMISE

**Found by** a model testing `publish` from outside. With `UV_INDEX`, `torch==2.16.0+cpu` was pinned.

**Cause.** The index was struck from the lock, and its pins kept.

**Fix.** The lock is made again without the machine's further indexes. A version with a `+` and no published index is refused.

**Test.** `test_a_lock_is_for_the_volunteers_indexes_and_pythons`, `TestALockMustHoldOnOtherMachines`.

**Left.** A main index is taken for a mirror of PyPI, so a package that only it has is not noticed.
