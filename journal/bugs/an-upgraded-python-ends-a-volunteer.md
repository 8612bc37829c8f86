# An upgrade of the system's Python ended a volunteer for good

**Fixed.** CRASH

**Found by** a model testing `volunteer` from outside. Each start gave ModuleNotFoundError.

**Cause.** An environment passed for whole if its interpreter's link led anywhere.

**Fix.** The interpreter is asked whether it finds any package. If not, the environment is made anew.

**Test.** `test_packages_are_installed_anew_once_the_system_has_another_python`.
