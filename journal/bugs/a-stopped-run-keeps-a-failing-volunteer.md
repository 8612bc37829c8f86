# A volunteer that could not install never heard of `stop`

**Fixed.** HANG

**Found by** a model testing `volunteer` from outside. It tried for ever.

**Cause.** Only a peer heard of it.

**Fix.** The answer that names the code says so too.

**Test.** `TestCodeThatCannotBeSetUpIsReplacedOrStopped`.
