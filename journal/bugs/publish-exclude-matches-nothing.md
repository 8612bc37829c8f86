# An `--exclude` could match nothing, with no word

**Fixed.** LEAK

**Found by** a model testing `publish` from outside. A path as the shell completes it, an absolute one, `/name` and `**/name` left nothing out.

**Cause.** Only `path.Match` within the folder was tried.

**Fix.** All these are read, and a pattern that matches nothing is refused. So is a command that begins with the rest of an unquoted `*.csv`.

**Test.** `TestAnExclusionHoldsOrIsRefused`.
