# A trainer that wakes with its whole stage sheds all its cells

**Open.** MINOR

**Found by** `TestAHangOrAFallenLineCostsAStepLittle` with `-seeds 1000`, which fails for it at one moment of three.

**How it shows.** Both trainers of a stage hang for 25 s, with overlap. As they wake, one gives all its cells to the other, and most of the next step's too. The step costs 29 s more than a calm one. Before [seats could shed again](../1121-who-ends-first.md) it cost 25.6.

**Cause.** Read from the ledger's entries, and not traced further. It seems that the hang has lowered one trainer's word on its rate, and not the other's. With no cells left, the first cannot show that it has recovered.

**Fix.** None yet. A task that the whole stage was late with should not count towards a trainer's speed.

**Test.** `TestAStageThatHangsBetweenTwoTasksKeepsItsShares`, marked as expected to fail.
