# Volunteers' own scripts wait for ever after a publish

**Fixed.** HANG

**Found by** a model testing from outside.

**How it shows.** Two volunteers start the published script by themselves, and no step follows. `Poll.Vote` lets only a runner of the published copy win, and `status` says `idle`.

**Fix.** While nobody in the stage runs the published copy, own scripts decide: at once if all members agree, and after 30 minutes if most do. One of them must have been started anew, so old scripts that merely run on undo no change. `status` says `stalled` meanwhile, with who has said what.

**Tests.** `TestAPollEndsThoughAllMembersRunTheirOwnScripts`, `TestOwnScriptsOverruleNeitherTheCodeNorAMemberThatMayYetStartIt`.

**Cost.** If all members start the same outdated script, its settings hold, and the published copy is refused by name.
