# A folder that was put back over itself passed for the original

**Fixed.** LOSS

**How it showed.** A lone coordinator's folder is put back with `rsync -a` or `cp -a` over the newer one, or from a copy made between `restore` and the first start. With the witness away, committed steps get second outcomes.

**Found by** a tester of the ledger's fixes, on real processes.

**Cause.** [The mark](a-copied-folder-passes-for-the-original.md) was written once, so the backup's had the same bytes as the live one, and fitted the file that it was written into. `restore` wrote none.

**Fix.** An original makes its mark anew at each start and stop and every 10 s, and `restore` writes one.

**Tests.** `TestAFolderThatIsPutBackInPlaceIsACopy`, `TestACopyOfARestoredFolderThatHasNotYetRunIsACopy`, `TestAFolderThatIsPutBackJustAfterAPoliteStopIsACopy`.

**Cost.** A small synced write every 10 s, whose temporary file a copy of a running folder may see vanish. A restored folder that is then moved to another file system needs its peers or `--force`, as any other.

**Limits.** A copy that is put back in place still passes if the coordinator was killed within 10 s of its making, and has not started since. Where the mark holds an inode's number and no time of birth, the number may come round again. The folder that a move leaves behind is no copy, [but mostly waits too](a-folder-left-behind-carries-on.md). All three are cases of [the open bug](lone-old-disk-carries-on.md).

**Attacked** by another tester, on real processes: a copy of the last 10 s passed after a polite stop too. The renewal at a stop mends that.
