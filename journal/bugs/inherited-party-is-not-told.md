# After a change of leader, one party to a tie was not told to recompute

**Fixed.** STALL

**Found by** a reviewer of [an earlier fix](a-mishap-ties-for-ever.md).

**How it showed.** `lab sim --story ties --seed 71`, once the judge was as strict as before. The sound replica was refused, and the faulty one, which had voted by its snapshot, was only named in the tie.

**Cause.** A new conductor counted the votes in the round's record, but refused only those whom it had heard itself.

**Fix.** Every seat that has voted is a party.

**Test.** `TestAPartyToATieMustRecomputeThoughOnlyAnEarlierLeaderHeardIt`.
