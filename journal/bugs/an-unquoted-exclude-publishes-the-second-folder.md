# An unquoted `--exclude` published its second folder

**Fixed.** LEAK

**How it showed.** `--exclude private* python train.py` published `private-notes`, and took it for the program.

**Found by** a model testing `publish` and `volunteer` from outside.

**Cause.** The slip was known only by a file with an extension.

**Fix.** `publish` refuses a command that directly follows `--exclude NAME` if both that name and its first word are paths on this disk.

**Test.** `TestAnExclusionThatTheShellHasExpandedIsRefused`.

**Cost.** Beside a folder called `python`, one must write `--exclude=data python train.py`. The message says so.
