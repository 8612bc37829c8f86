# Volunteers' own scripts wait for ever after a publish

**Open.** HANG

**Found by** a model testing from outside.

**How it shows.** Two volunteers start the published script by themselves, and no step follows. `Poll.Vote` lets only a runner of the published copy win, and `status` says `idle`.

**Not tried yet.** Let equal scripts decide, or say that one volunteer must run the published code, which ends the wait.

**Test.** `TestAPollEndsThoughAllMembersRunTheirOwnScripts` is expected to fail.
