# A token in a left-out file travelled in the lock

**Fixed.** LEAK

**Found by** a model testing `publish` from outside. A wheel's URL from an ignored `-r` file was in the manifest.

**Cause.** Only the lines of indexes were checked.

**Fix.** A URL in the lock that no published file has is refused.

**Test.** `TestALockHasNoURLThatIsNotPublished`.
