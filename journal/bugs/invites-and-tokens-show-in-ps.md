# Invites and tokens showed in `ps` for the whole run

**Fixed.** LEAK

**Found by** a reading of the documents (K65, W52).

**Cause.** The README gives the invite as an argument, and a coordinator passed `--join` on to its worker.

**Fix.** The program overwrites them in its own command line before all else, and the worker gets a variable.

**Test.** `TestNoSecretStaysOnACommandLine`.

**Left.** An argument shows for the milliseconds before `main`, and in a wrapper such as `sudo`. Only Linux was tried.
