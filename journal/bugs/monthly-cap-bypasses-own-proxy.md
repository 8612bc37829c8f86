# `--monthly-gb` took the script around the volunteer's own proxy

**Fixed.** PROMISE

**Found by** a model testing `volunteer` from outside. Both of the script's connections went directly.

**Cause.** The counting proxy dialled as a peer does, with the owner's proxy last.

**Fix.** `link.Outlet` takes only the way that the script would have taken, also by `ALL_PROXY`.

**Test.** `TestAScriptsDownloadsKeepToTheLimits`.
