# A sound replica's vote was ignored during a pause

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

**How it showed.** Both replicas handed in while the run was paused, and the sound one left. The faulty one committed alone once it resumed.

**Cause.** Nothing was heard of a paused step, not even its sketches.

**Fix.** They count as votes, though their hand-ins wait, and [go into the ledger](vote-lost-with-leader.md) as any others.
The simulator then found a sibling (`hitches` 800722): a lone replica handed in on wrong weights, restarted, and handed in on true ones. Only the first was heard, and it was elected. Now both are votes.

**Tests.** `TestASoundReplicasVoteCountsThoughItCameDuringAPause`, `TestAReplicaThatContradictsItselfAfterARestartIsNotElected`, and the simulator's story `hitches`.

**Cost.** None.
