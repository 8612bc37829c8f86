# `--dry-run` at the end of the command published for real

**Fixed.** LEAK

**Found by** a model testing `publish` from outside. 

**Cause.** All after the command's first word is the script's.

**Fix.** Flags tagged `safeguard` are refused there unless `--` came first, also the limits of `volunteer` and `archive`. Refusing every flag would break scripts with a `--config`.

**Test.** `TestASafeguardAmongAScriptsWordsIsRefused`.
