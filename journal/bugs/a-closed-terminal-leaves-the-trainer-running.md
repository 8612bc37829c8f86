# A closed terminal left the trainer running

**Fixed.** PROMISE

**Found by** a model testing `volunteer` from outside. The Python of `sh run.sh` also outlived a second Ctrl-C.

**Cause.** SIGHUP was not caught, and Linux's parent-death signal reaches only the first child.

**Fix.** SIGHUP is as SIGTERM, except under `nohup`. A shell in the script's group waits on a pipe, and kills the group when that closes. Unlike a handler, it also covers SIGKILL.

**Test.** `TestAScriptsChildrenEndWithTheVolunteer`.

**Cost.** One idle shell for each script. Windows has none.
