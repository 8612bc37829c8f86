# Sound replicas can be refused after a long time without an agreed state

**Open.** PROMISE

**How it shows.** In about one of 600 simulated stories with states, a step refuses replicas that have the true weights, or aborts in a tie. They reload. In the four seeds of the test, no wrong weights had been counted by then.
The judge ends a story there, so it is not shown that each such tie ends.

**Likely causes.** In three of the seeds, the replicas have gone 40 steps or more without sharing a state, and rounding has added up to more than their slack.
In `ties` 91560580, four sound replicas tie with a faulty one, as copies of one replica's word are [one voice](bug-lone-replica-is-believed.md).

**Tried.** Four such seeds were mended, each by a rule of its own: `beginning` 90940050, `training` 91140186, `ties` 91340273 and `long` 91460010. These four were found too late.

**Test.** `TestNoSoundReplicaIsRefusedAfterALongTimeWithoutAnAgreedState`.
