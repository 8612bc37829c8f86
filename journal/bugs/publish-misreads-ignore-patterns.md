# `publish` read some ignore patterns otherwise than git

**Fixed.** LEAK

**Found by** a model testing `publish` from outside. Files named by `[!_]*`, `[[:digit:]]` or `**/config/local.yaml` were sent.

**Cause.** go-git's matcher has Go's classes, and does not backtrack.

**Fix.** Git itself lists what may go ([315](../315-what-is-in-doubt-stays-behind.md)).

**Cost.** A folder with git's rules needs git.

**Test.** `TestWhatIsSentIsWhatGitDoesNotIgnore`.
