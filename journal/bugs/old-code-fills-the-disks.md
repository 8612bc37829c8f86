# Old code was never deleted

**Fixed.** PROMISE

**Found by** a model testing `volunteer` from outside. After eight corrections, a folder with `--disk-mb 100` held 285 MB.

**Cause.** The launcher removed only environments, and only at a start.

**Fix.** At each start and change, it keeps just the present code, the coming, and any that a trainer still runs.

**Test.** `TestOnlyThePresentCodeIsKept`.

**Left.** Those two, of up to 68 MB each, are outside `--disk-mb`, as the packages are. The ledger keeps every bundle, for `set --edition`.
