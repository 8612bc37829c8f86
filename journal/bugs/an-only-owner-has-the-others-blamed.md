# In a stage of three, two sound peers were dropped for their only owner's cut

**Fixed.** PROMISE

**Found by** the simulator's sweep: `averaging` 8131017112 `--target`.

**How it showed.** The only peer that could own was cut from the other two. Those two were dropped and told to check their firewalls, and the step then aborted for lack of them.

**Cause.** [The only owner stays while it reaches half of the stage](a-cut-costs-more-than-the-fewest.md). That count allowed for one peer of its side that had been dropped already, whether or not there was one. So one of three passed for half.

**Fix.** Those on the owner's side are counted, dropped for a cut or not.

**Test.** `TestAnOnlyOwnerThatIsCutFromBothOthersIsBlamedInTheirPlace`. The 1,500 rounds of the earlier fix still pass.

**Cost.** The step still aborts, as nobody else can own.

**What failed.** At first heads alone were counted. A tester cut the only owner from three of four others, and every step aborted for as long as that lasted, though its side had 77% of the weight.
It now also stays if it reaches anybody, and those are enough to commit: `TestAnOnlyOwnerStaysIfItsSideOfACutHasMostOfTheWeight`.
