# The archive deleted no result once stages had drifted apart

**Fixed.** PROMISE

**Found by** a tester of the core, on real processes.

**How it showed.** With stages at steps 300 and 179, and no fault, the archive had 262 results of the first, and one more with each step. Its disk would have filled.

**Cause.** The last step that all stages have is wanted, however old it is. The archive kept the results since any state that was wanted.

**Fix.** Where the stages are no pipeline, that state stays without its results, once it is over 96 steps old and the archive has two later ones.

**Test.** `TestStagesThatHaveDriftedApartKeepTheirCommonStateButNotTheResultsSince`.

**Cost.** A joiner that is still fetching that very state by then must begin again with a later one.
