# `publish` missed the `info/exclude` of a worktree or an inner clone

**Fixed.** LEAK

**Found by** a model testing `publish` from outside. A file named there reached volunteers.

**Cause.** `.git` was taken for a folder, and only the outer one was read.

**Fix.** Git itself lists what may go ([315](../315-what-is-in-doubt-stays-behind.md)).

**Cost.** A folder with git's rules needs git.

**Test.** `TestAWorktreesAndAClonesOwnRulesHold`.
