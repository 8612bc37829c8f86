# Code that could not be installed could not be replaced after a restart

**Fixed.** HANG

**Found by** a model testing `volunteer` from outside. No step committed until `--force`.

**Cause.** The peer started only once the present code was set up, and the coming code begins only once peers have called.

**Fix.** Either is enough to start the peer, which then waits for the change.

**Test.** `TestCodeThatCannotBeSetUpIsReplacedOrStopped`.
