# An archive's packages ignored its speed limit

**Fixed.** PROMISE

**How it showed.** `archive --published-code --down-limit-mbit 1` installed 20 MB within seconds.

**Found by** a model testing `publish` and `volunteer` from outside.

**Cause.** Only `volunteer` led other programs through the limiting proxy.

**Fix.** An archive does too, for its packages and its script.

**Test.** `TestAnArchivesScriptKeepsToItsLimit`.

**Cost.** The script starts later. The owner's `--evaluate` and `--publish` commands are still not limited.
