# A stranger made its own state the last resort by saying that it was stuck

**Fixed.** WRONG, SECURITY

**Found by** the simulator's sweep, after [the fix that made such a state a last resort](a-stranger-is-first-with-a-state.md).

**How it showed.** `lab sim --story lies --seed 97201089`. A stage's only member was wiped. The archive had a true state and every result since, and yet took the forged state of a key that had never trained.

**Cause.** Members that have lost their seats are not waited for once somebody is stuck, and the forger said that it was.

**Fix.** A stranger's state is a last resort only if the one who is stuck does not hold it.

**Also.** After a rollback, peers still said that they were stuck at the step that it went back to, and were all given the forger's state (`lies` 97300257). Those no longer count.

**Tests.** `TestAStrangerCannotMakeItsStateTheLastResortBySayingThatItIsStuck`, `TestAPeerThatLacksOnlyWhatWasGivenUpIsOfferedNoStrangersState`.

**Cost.** None.
