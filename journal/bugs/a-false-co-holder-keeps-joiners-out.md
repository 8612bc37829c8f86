# A key that lists the right state and gives wrong chunks keeps joiners and the archive out

**Fixed.** STUCK

**Found by** a tester of security.

**How it showed.** A key that never trained listed the digest of two honest members' state. It garbled chunks, or garbled
one and then dripped. Neither a joiner nor the archive had the state of 4 MB after 90 s.

**Cause.** After a wrong copy, a fetch asks one holder at a time. It assumed that this comes to an honest one.

- A copy stayed whole and wrong until the next call, and each look at it sent another holder back. So the line could turn right round.
- The first in line kept its place for as long as it sent anything.
- Whoever finished a wrong copy was sent back, though a liar had spoilt it and then fallen silent.
- Also before any wrong copy, one chunk sent again and again made its holder look quick, so nobody else was asked for its share.

The last three also held for the fetch of a result.

**Fix.** A wrong copy is cleared once. It sends a holder back only if that one gave every chunk; otherwise the first in line is
asked for all of them. A holder's turn lasts twice as long as the first copy took, at least 10 s, and doubles each time that it runs out.
A chunk counts for its holder only if it is new or owed.

**Tests.** `TestAFalseHolderOfTheRightVectorCostsAFetchOnlyTime`: four lies, for copies and results, from each place in the line.

**Cost.** None while no copy comes out wrong. A liar still costs its turns and a few copies, and is not named.

**What failed.** Nothing. To judge a holder by its pace was not tried: a liar sets its own, and an honest line that dips would lose its turn for good.
