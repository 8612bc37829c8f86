# A sound replica's vote was ignored during a pause

**Fixed.** WRONG

**How it showed.** Both replicas handed in while the run was paused, and the sound one left. The faulty one committed alone once it resumed.

**Cause.** Nothing was heard of a paused step, not even its sketches.

**Fix.** They count as votes, though their hand-ins wait, and [go into the ledger](bug-vote-lost-with-leader.md) as any others.

**Tests.** `TestASoundReplicasVoteCountsThoughItCameDuringAPause`, and the simulator's story `hitches`.

**Cost.** None.
