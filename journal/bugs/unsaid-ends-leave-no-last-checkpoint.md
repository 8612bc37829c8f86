# Two trainers that end unannounced, and then differ, leave no last checkpoint

**Open.** PROMISE

**Found by** the simulator (K13, W22).

**How it shows.** A stage's trainers end without saying `last`, and no two of their saves agree. The last step gets no checkpoint, so `export` refuses. The results stay, and an archive's script or two newcomers make it.

**Fixed in part.** In most seeds [two saves did agree, and one was let go or hidden](a-forger-outlasts-the-leavers.md).

**Why the rest has no fix without a trainer.** Take two runs with the same receipts. In one, A's file is the true state and B has slipped. In the other, whose script differs, the same two files have the opposite roles.
No peer can apply a result, and no later step has a sketch, so all that the peers and the ledger hold is the same in both. Any choice is wrong in one of them.

**Not built.** `swarmweave volunteer` could start a trainer again for the replay. The PyTorch client says `last` unless it fails or is killed, so that would restart what has just crashed, or was told to stop.

Of a large state only three save the last step, so two mishaps among five trainers do it too (`states --heavy --target` 801018416).

**A case that has a fix left.** Of four saves two are alike, but a leaver's is tried only twice, and each may meet a wrong one both times (`states` 970000149).
To pair like digests first would let two keys in league have themselves drawn. To try every pair once was not built.

**Tests.** `TestTwoThatEndUnannouncedAndDifferLeaveTheirLastStep` and `TestTwoThatDriftApartAndEndUnannouncedLeaveTheLastStep` are expected to fail.
The two seeds above replay on `009f696a`, and have [since moved](../520-one-core-for-the-peer.md#seeds).
