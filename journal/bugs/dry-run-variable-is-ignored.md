# `SWARMWEAVE_DRY_RUN` published for real

**Fixed.** LEAK

**Found by** a model testing `publish` from outside. `SWARMWEAVE_PERSON` likewise gave a shared invite.

**Cause.** Some flags read no variable, and said nothing of one.

**Fix.** These two are heeded. Any other such flag's variable is refused, unless the flag is given too.

**Test.** `TestEveryFlagsVariableIsHeededOrRefused`.

**Cost.** `set` refuses a `--config` file with `init`'s `deadline`.
