# Protocol levels

**Problem.** A release spoke one protocol, so a run stood still until hundreds had upgraded by hand.

**The rule.** A release speaks its own version and the one before. The controls have the run's *level*, so it changes with a plan, at a step that nobody has begun, whoever leads. The leader raises it in two moves.

1. Once every coordinator and archive speaks the next level, and nine in ten of each stage, it raises the *least level*. A peer below that says goodbye and exits, and no coordinator lets one in.
2. Once none is connected, it raises the level.

A coordinator refuses to start on a ledger whose level it does not speak. Coordinators tell their versions in their heartbeats, and a peer's is in the header of its line, so no report has grown.

| Option | Why, or why not |
| --- | --- |
| One move | A laggard could have a seat in the first step of the new level, and abort it. |
| Wait for every peer | One volunteer who never upgrades holds the run back, and with it the next release. |
| The organiser raises it | A wait for a person, who has no evidence that the leader lacks. |
| **Two moves, at nine in ten** | Chosen. The share is a guess. A stage of under ten loses nobody. |

**What the test shows.** The linker makes a build of level 11, which differs only in its number. `TestASwarmGoesOnToTheNextProtocolMachineByMachine` takes coordinators and peers to it in a mixed order while steps commit, with no abort, and sees an old peer and an old coordinator refused afterwards.
On an emulated network, a pipeline of 20 trainers, an archive and three coordinators was restarted on it in a random order, but for one peer, which was then turned away. None of 98 steps aborted, and the longest gap was 2.9 s.
The first real change was [level 11](1030-what-must-be-exact.md). Since then a new run begins at the newest level, as it has nobody to wait for.
