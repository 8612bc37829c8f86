# A peer gave the path of a state that had been deleted

**Fixed.** HANG

**Found by** the review of `394f3b0`.

**How it showed.** After a volunteer deleted the files in `state`, `catch_up` named a path that was not there, each time. The peer still counted among the three disks.

**Cause.** It read the file through its open descriptor, and never looked at the name.

**Fix.** It looks before each load, and each second. A state without a name is no longer offered, and is written anew from the descriptor, as it may be the last copy. If that fails it is let go.

**Test.** `TestAStateThatIsDeletedUnderItsPeerIsWrittenAnew`.

**Cost.** Deleting a running peer's states frees no room unless the disk is too full for the copy. The log says so.

**Attacked** by somebody else: the fix was read for kills, full disks and older folders, and its first proof passes.
