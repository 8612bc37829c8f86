# The lock did not install on a newer Python

**Fixed.** PROMISE

**Found by** a model testing `publish` from outside. The last numpy for 3.11 had no wheel for the volunteer's Python.

**Cause.** One version was pinned for all Pythons.

**Fix.** The lock forks by Python.

**Test.** `test_a_lock_is_for_the_volunteers_indexes_and_pythons`.

**Cost.** Volunteers with different Pythons may have different releases, unless `--python` is given.
