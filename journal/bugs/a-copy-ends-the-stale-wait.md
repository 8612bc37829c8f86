# A copied folder ended the wait of three stale coordinators

**Fixed.** LOSS

**Found by** a model testing fixes from outside.

**How it showed.** With one on an image and one on copied files, steps were decided again.

**Cause.** Among several, a copy was adopted as soon as the logs had been compared, which made it fresh. One that had taken another's log lost its mark, and was fresh at its next start.

**Fix.** Both stay stale until a roll call is over, or another conducts.

**Test.** `TestACopyAmongThreeIsNoProofThatTheyAreFresh`.

**Cost.** None.
