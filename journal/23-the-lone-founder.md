# The founder that ran alone

## The problem

A run began with one coordinator, and others could join at any time. Restore the founder's machine from an image taken
before they joined, while they are down, and it finds a ledger in which it is the whole majority. It conducts, and
commits a second history. [The ledger's journal](06-the-ledger.md) listed this as an assumption; it breaks a promise.
`TestAFounderOnItsFirstDiskWaitsWhileTheOthersAreDown` failed on the old code with "it opened without the others".

The cause is general. A disk from before an event cannot know of it, and here nobody is left to ask. So the knowledge
must be on the very first disk, or with whoever is served.

## Options

| | Closes it | Price |
| --- | --- | --- |
| Listen longer for the others' knocks | No: they are down. | |
| Peers and invites remember the coordinators, or an epoch | Only for peers that have something to remember. A new peer with the first invite has not. | A synced write on every peer |
| **Say at `init` how many there will be** | Yes: the first disk already knows that it must not serve alone. | A run made for one cannot simply grow. |

These were argued, not built. With `--coordinators 1` nobody may ever join, so being alone is always right. With more,
a coordinator opens only when most of that number vote. To grow from one, back up and `restore --coordinators 3`.
A restored founder had the same hole, and follows the same rule.

Waiting for most, not all, needs no record that the run was once complete: voters come and go as they rejoin.

## What I nearly missed

A founder that waits alone still elects itself, so each of its starts makes its log end in a later term. When the
others came back, its empty log would have won the comparison, and they would have waited for ever. Now a log with one
voter always loses to one with several, and a waiting founder that hears of such a log stops and compares.

What was missed: while it waits, it can still vote. [The ledger's journal](06-the-ledger.md) has that loss, and the fix.

## What is still assumed

- A run with one coordinator trusts its disk. There is nobody to catch up from.
- A new coordinator that joins such an old founder, while all the real ones are out of reach, makes a majority of three
  with it. That is an old disk and an empty one at once, which is beyond the one bad disk that the ledger allows for.
