# Owed results filled a tight `--disk-mb`

**Fixed.** HANG

**Found by** a model testing fixes from outside.

**How it showed.** Steps aborted for want of room, with a limit of nine vectors and six deaths.

**Cause.** [The newest eight](missed-commit-is-lost.md) were kept whatever their size.

**Fix.** They get an eighth of that limit.

**Test.** `TestAResultIsKeptForAMemberThatIsAwayForLong`.

**Cost.** Under a limit of fewer than 64 vectors, fewer are kept.
