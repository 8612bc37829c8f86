# `publish` let out a private key that the shell had split into words

**Fixed.** LEAK

**Found by** a model testing `publish` from outside, with `--key $(cat id_ed25519)` in the command, unquoted. No release had the bug.

**Cause.** Each word of the command had come to be searched as a line of its own, so that a URL and a later `@` are not taken for a password. A key's heading was known only with spaces in it.

**Fix.** Any white space may part its words.

**Test.** `TestAKeyThatTheShellHasSplitIsRefused`.

**Cost.** None.
