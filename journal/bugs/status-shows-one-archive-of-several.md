# `status` showed only the best of several archives

**Fixed.** PROMISE

**Found by** a model testing several archives.

**How it showed.** Beside a sound archive, nothing told of one that was silent, behind, or failing to export.

**Cause.** The summary chose the one without a warning.

**Fix.** Each other archive is named by its ID, with its warning. The JSON lists them under `others`.
At first that also asked for an archive that had said goodbye. One that no longer counts is now left out while another does (`TestAnArchiveThatHasLeftIsShownOnlyWhileNoOtherCounts`).

**Test.** `TestASoundArchiveHidesNoOther`.
