# Downloads ignored `--bind`

**Fixed.** PROMISE

**Found by** a model testing `volunteer` from outside. The index saw the machine's other address.

**Cause.** The proxy dialled from any address, and ran only with a cap.

**Fix.** It runs with any limit, and dials from `--bind`.

**Test.** `TestAScriptsDownloadsKeepToTheLimits`.
