# Sound replicas could be refused after a long time without an agreed state

**Fixed.** PROMISE

**Found by** the simulator's sweep. It came with [the rule that returners recompute for 96 steps](lone-replica-is-believed.md).

**How it showed.** In about one of 600 simulated stories with states, a step refused replicas that had the true weights, or aborted in a tie.

| Seed | Cause | Fix |
| --- | --- | --- |
| `ties` 91560236 | Only a replay earned slack. Rounding adds up just as much in a replica that trains alone. | A replica counts the steps since it was last close to another. |
| `disks` 91500096 `--heavy` | A replica that had been let in with slack kept it only while it said that it had drifted. | It keeps it until it is close, for 8 steps at most. |
| `disks` 31189 `--target` | Two that had recomputed tied with a replica and its copy. | [They outvote them.](a-tie-strands-the-copies.md) |
| `ties` 91560580 | The judge. It took a replica for a copy after that had loaded an agreed state and recomputed. Such a one does tie with a replica and its copies, as either side may be the faulty one. | It goes by the last load, and now excuses such a tie only for 96 steps. |
| `lies` 91520075 `--target --heavy` | The judge. A forger that never trains voted for unrounded weights, 42 steps of rounding from the only replica's. That is a false sketch, with which one key can tie a stage of two. | It counts as one, from 40 steps on. |

**Tests.** `TestRoundingAddsUpUntilASecondReplicaIsClose`, `TestNoSoundReplicaIsRefusedAfterALongTimeWithoutAnAgreedState`.

**Cost.** A mishap of up to 8 tolerances passes for rounding when a replica returns to one that has long been alone, as it did already if the returner had recomputed.
