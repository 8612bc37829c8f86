# The guard suspended a volunteer with other data

**Fixed.** WRONG

**Found** by a model testing the PyTorch clients from outside. K24.

**It showed** with four shards of prose and one of Go. That one was cut to a sixteenth and then suspended, and the loss on Go ended at 3.5 in place of 2.54.

**Cause.** The guard took a lasting negative agreement for a flipped sign. Near any joint optimum, a minority must oppose the rest.

**Fix.** Direction alone only names a suspect, and a key's usual size follows a minority's growing pull: [entry 335](../335-a-gradient-counts-whole.md).

**Test.** `TestAMinoritysDataMayComeToPullAgainstAllTheRest`.

**Cost.** [Some attacks now count until they are revoked](attacks-that-look-like-honest-work.md).
