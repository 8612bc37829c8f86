# After a move, one stage's values counted in another

**Fixed.** WRONG

**Found by** a tester of the clients, by reading. A test then showed it on real processes.

**How it showed.** In a run of two stages, a script that called `Peer.average` was moved. Its values for stage 0 were committed as stage 1's average.

**Cause.** Only a hand-in that named a state was bound to a stage.

**Fix.** A hand-in may name just its `stage`, and `Peer.average` does so in a run of several. After a move it raises `Stale` until the script has asked where the peer is.

**Test.** Python: `test_values_for_one_stage_never_count_in_another`.

**Cost.** A new optional field in the local API. Such a script must catch `Stale`. A client that names neither a state nor a stage is as before.
