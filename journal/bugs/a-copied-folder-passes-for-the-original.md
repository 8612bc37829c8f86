# A folder that was put back from a backup of its files passed for the original

**Fixed.** LOSS, WRONG

**How it showed.** A lone coordinator on an old copy of its folder decided a step again, once the peers that had seen it had been away for 10 s.
Of three, two old copies and a third that lagged went on without three confirmed receipts.

**Found by** a reviewer of [the argument that nothing could tell](lone-old-disk-carries-on.md), by reading.

**Cause.** That argument took an old disk to be the same as one that was only off. A copy of files is not: they were born later.

**Fix.** `ledger/birthmark` holds its own time of birth, or its inode's number where that is not to be had. If the two differ, the ledger is a copy.
A lone copy decides and answers nothing until every peer of its newest plan has shown what it has seen, or the organiser says `--force`. After 10 s it says so, in its log, in `status` and to the organiser's calls.
Among several, a copy counts as the one bad disk that is allowed for. A copy that has caught up is marked as the original.

**Tests.** `TestACopiedFolderWaitsForAllItsPeersHoweverLongTheyTake`, `TestTwoCopiedFoldersWaitForAnOriginal` and `TestAFolderThatHasMovedIsTheOriginalOnceItIsVouchedFor`.
Three tests need an old disk that cannot tell, and now take the mark out of their copies.

**Cost.** Availability. A lone coordinator that is moved to another file system needs `--force` once, if a peer is gone meanwhile. So do several, if two are moved while none leads.
A new owner, and a move within a file system, change nothing. Format: the file, and a field in the coordinators' reports. A folder of an earlier version gets its mark at its first start.

**Limits.** An image of the whole disk keeps the mark. A tool that writes into the existing files [did too](folder-put-back-in-place-passes.md). Only Linux was tried.
