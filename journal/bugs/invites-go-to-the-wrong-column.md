# `invite --persons` took the wrong column, and refused names in other scripts

**Fixed.** WRONG

**Found** by a model trying files as people save them.

**It showed** as invites for "country" and "0 Ada". One Thai, Russian or Persian name refused a whole list.

**Cause.** The first separator under which any row had the column's name was taken. A person's name had a peer's limits: 64 bytes, and no half space.

**Fix.** The separator with the most whole rows is taken: [entry 1040](../1040-tables-that-can-be-read-two-ways.md). A person has 64 characters, joiners among them, and other unseen marks are dropped.

**Test.** `TestEachPersonOfATableIsFoundInItsColumn` and `TestNamesInOtherScriptsAreKeptAsTheyAre`.

**Cost.** None.
