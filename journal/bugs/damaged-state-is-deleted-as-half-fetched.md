# A state whose length was damaged was deleted as half fetched

**Fixed.** LOSS

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The archive's only copy of the last step grew by a sector, or was emptied. The archive removed it, and neither `status` nor `export` spoke of damage.

**Cause.** Any file that was empty, or longer than its state, was taken for one that had yet to be sealed.

**Fix.** An unsealed file has one exact length. A file of any other that begins with the state's bytes is sound, and is cut back, on a volunteer's disk too. One that the archive has counted on is never taken for half fetched.

**Test.** `TestAnArchivedStateWhoseLengthIsDamagedIsNotTakenForHalfFetched`.

**Cost.** None.

**Attacked** by somebody else: [one that was emptied while the archive was off](an-emptied-state-is-deleted-unsaid.md) was still removed.
