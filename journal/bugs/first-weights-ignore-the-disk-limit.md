# The first weights ignored `--disk-mb`

**Fixed.** PROMISE

**Found by** a model testing `volunteer` from outside. With 5 MB, the folder held 41.

**Cause.** Their download did not ask the quota.

**Fix.** Each piece does. If one does not fit, the file goes, and the peer ends and says why.

**Test.** `TestFirstWeightsKeepToTheDiskLimit`.
