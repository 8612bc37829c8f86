# An allow-list above the published folder kept nothing out

**Fixed.** LEAK

**Found by** a model testing `publish` from outside. With `*`, `!*/` and `!*.py`, every file went.

**Cause.** Any rule that matched the folder's own name was dropped, so that an ignored folder could be published.

**Fix.** Git itself lists what may go ([315](../315-what-is-in-doubt-stays-behind.md)).

**Cost.** A folder with git's rules needs git.

**Test.** `TestWhatIsSentIsWhatGitDoesNotIgnore`.
