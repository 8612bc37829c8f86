# Interim seats could swell the plans, and make a group of any size

**Fixed.** SECURITY

**How it showed.** A key that kept joining and leaving while a stage stood still added a seat to every later plan each time, so in the end no plan would have fitted into the ledger.
And 151 newcomers to a lagging stage made one group of 152, where the most is 64.

**Cause.** A seat that was taken back before it began was repeated until its stage got there. Newcomers were only added to the groups of the plan in force.

**Fix.** One plan says that a seat is taken back, and the next leaves it out. Newcomers open further groups when one is full.

**Tests.** `TestAKeyThatComesAndGoesDoesNotSwellThePlans` and `TestACrowdInALaggingStageIsDividedIntoGroups`.

**Cost.** A receipt can have more groups than the plan of its version.
