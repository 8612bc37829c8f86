# Two configurations were equal if they differed only in an enum, a set, a type or an object

**Fixed.** WRONG

**Found by** a review of the Python client. A test then showed it.

**How it showed.** Two models whose `config` had `Activation.RELU` and `Activation.TANH` had one recipe, so their gradients would be averaged.

**Cause.** A value of a kind that the recipe did not know was written as its class's name.

**Fix.** Enums, sets, dtypes and objects that hold only settings are written by their values. An object with handles, such as a logger, is still only named.

**Tests.** Python: `test_a_configurations_values_are_compared_whatever_their_kind`.

**Cost.** A model with such values has another recipe than under an older release, so that release cannot join its run. A run that the older one began [goes on](an-upgrade-strands-a-run-with-enums.md).
