# A receipt's excerpt was cut by the next plan's groups

**Fixed.** PROMISE

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** In a large stage that a plan regrouped, peers were shown their new groups' members in the last step's receipt. The average was right.

**Cause.** A receipt that was sent again was cut by the seats of the open step.

**Fix.** It is cut by those of its own. A successor that does not know them sends the whole.

**Test.** `TestAnExcerptOfAReceiptHasTheGroupOfItsOwnStep`.

**Cost.** None.
