# A read that failed for a moment deleted sound states and results

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

**How it showed.** With `EIO` for 2 s, or during one start, a peer deleted every state and result that it tried to read. One flipped bit did the same to a last copy.

**Cause.** Nothing told a failed read from wrong bytes, and a volunteer deleted whatever it took for damaged.

**Fix.** A state that fails a read is no longer offered, and is never removed for it. The peer opens it anew and reads all of it: a sound one is offered
again, a damaged one goes to `set-aside/damaged`, and one that cannot be read stays where it is and is tried again, each second or for a fiftieth of the time.
The archive does the same, and so does a start, for results too. A result that has lost chunks keeps its place, and those chunks are read again each second.
Meanwhile the peer's reports say `unread`, so no step is given up on its word.
A folder that cannot be listed stops the start, as it would pass for an empty one. A file has its unsealed length from the start, so half a save is not taken for damage.

**Tests.** `TestAStateOutlastsReadsThatFail`, `TestADamagedStateIsSetAside`, `TestAResultThatCannotBeOpenedAtTheStartIsOfferedLater`, `TestAResultIsServedAgainOnceItsReadsWork`,
`TestNoStepIsGivenUpOnTheWordOfADiskThatCannotBeRead`, and the simulator's story `disks`.

**Cost.** A damaged state takes room, also of `--disk-mb`, until its volunteer deletes it.

**Attacked** by somebody else: the first proof passes, and each removal was followed through a failed read. That found [misread-result-is-removed](misread-result-is-removed.md),
[unread-state-takes-others](unread-state-takes-others.md) and [set-aside-fills-the-limit](set-aside-fills-the-limit.md).

**Attacked** again: a sound state that was vouched for was still removed if other bytes of its step were saved while it could not be read.
It is now set aside (`TestAStateThatIsReplacedWhileItCannotBeReadIsSetAside`).
