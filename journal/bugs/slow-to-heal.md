# After a long cut, the coordinators waited for TCP

**Fixed.** HANG

**Found by** the review of `394f3b0`.

A cut of 110 s was followed by 105 s without a leader.

**Cause.** etcd sets `Dial` on its HTTP clients to give up silent connections, and Go ignores that as `DialContext` is set too.
So the old connections stayed, and TCP had backed off to two minutes.

**Fix.** `lines.go` replaces those clients before the member starts. A stream ends after 5 s of silence, and a message
after 5 s without progress or an answer. On Linux, either end also drops a connection whose bytes are not acknowledged for 8 s.

**Test.** `TestCoordinatorsGiveUpConnectionsThatACutHasSilenced`.

**Cost.** etcd offers no way to pass a dialler, so three private fields are reached by reflection. If a later etcd renames them,
every test of the ledger panics at once. Closing connections from the accepting side alone would not do: the dialler never hears of it.

**Attacked** by somebody else: etcd's copy of a small ledger went to a follower over 1 to 4 Mbit/s, behind queues of 0.1 to 3 s. It took 15 to 68 s, as long as without the fix. Loss and a long round trip were not tried.
