# Sign the bytes that are sent, and forge no heartbeat

A review of what the code assumes of its libraries found both faults.

## Protobuf has no canonical encoding

**Problem.** Go writes known fields in order, and unknown ones behind them. Four places encoded a decoded message again, and took a MAC or a hash of that.
A schedule with a new field numbered 11 was rejected as forged by an older leader, and one numbered 900 passed.

| Place | Now |
| --- | --- |
| A schedule's seal | The MAC is of the bytes that go to the peer, which hands the same bytes back. The door no longer has an exception for sealed messages, and the leader encodes a schedule once, outside its lock. |
| A checkpoint's seal, and its recipe's hash | Nothing ever read them, so they are deleted. Stored records keep them as unknown fields. |
| An archive's records, which are named by their hash | A name is checked against the file's own bytes, as before. A record is found by what it says. |

Deleting the two fields would have set the last fault off: an upgraded archive would have stored every old record twice, and never removed the first copy.
`TestARecordThatAnotherReleaseEncodedIsFoundAgain` has such bytes, and `TestASealHoldsForAScheduleOfANewerSchema` the field numbered 11.

I first meant to keep the bytes in the conductor's schedule. But the conductor copies schedules and changes the copies, and a stale encoding would then have been what the peer obeyed. So only the transport has them.
Sealing there also seals excerpts, which were safe only by having no seal. They are refused by name now.

## The forged heartbeat reply

**Problem.** A new leader told its own raft that each follower had answered a heartbeat, so that its first write need not wait for the probe's answer. The comment said that this acknowledged nothing.
But raft marks that follower as active, which its quorum check counts. By reading, an isolated leader could last one more election timeout. It could commit nothing.

| Way | Why, or why not |
| --- | --- |
| Forge only for followers that the failure detector hears | That word may be 0.7 s old, so the fault only shrinks. |
| Another message that unpauses a follower | Raft has none that leaves the mark alone. |
| **Delete it** | Chosen. It had saved 0.13 s of a takeover's 1.23 s with three coordinators, and 0.06 s with five, [when it was built](37-failover.md). That was not measured again. |
