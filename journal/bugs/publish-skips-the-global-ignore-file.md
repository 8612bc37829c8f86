# `publish` sent what git's global ignore file names

**Fixed.** LEAK

**Found by** a model testing `publish` from outside. The file was in a volunteer's bundle.

**Cause.** We read git's rules ourselves, and neither `~/.config/git/ignore` nor `core.excludesFile`.

**Fix.** Git itself lists what may go ([315](../315-what-is-in-doubt-stays-behind.md)).

**Cost.** A folder with git's rules needs git.

**Test.** `TestWhatIsSentIsWhatGitDoesNotIgnore`.
