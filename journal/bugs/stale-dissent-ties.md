# A faulty replay could dispute a word that had long been borne out

**Fixed.** STALL

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** `lab sim --story ties --seed 5100986`. A faulty replica replayed from an old disk, and differed from a lone replica's step 3. Two had agreed on step 5 since, but the sound one was refused as in a tie.

**Cause.** A dissent had no date.

**Fix.** It counts only if the state that differs is later than the last agreed one. Nor does it count against another replica, unless that has copied a later word than the dissenter has (`ties` 5300090).

**Tests.** `TestAFollowerCannotDisputeAWordThatHasSinceBeenBorneOut`, `TestADissentTiesNobodyWhoHasNotCopiedThatWord`.
