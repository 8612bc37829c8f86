# One person, one voice

**Problem.** Every majority counted keys, and the default invite made 50,000. One person could set a stage's standard, outvote its weights, fix an edition's settings, and be both witnesses against an honest peer.

**The rule.** A person's voice is divided evenly among those of their keys that speak. Package `voice` has the majorities and medians, and every count that judges a peer goes through it.
A key from a shared invite has a whole voice. So with one shared invite, or one person, every count comes out as before.

## Options

Only the chosen ones were built.

| Question | Option | Why, or why not |
| --- | --- | --- |
| Who is one | All keys of one invite | It needs no mark. But a stored run with 600 volunteers on one shared invite and one on a second would give that one half of the voices. |
| | **All keys of a personal invite** | The ticket and the certificate say that it is one. |
| How they speak | One key for all | If that machine is the faulty or the dead one, so is the person. |
| | **In equal parts** | A lab's two sound machines still outvote its third. |
| A quorum | In equal parts too | Ten machines and one: the one dies, and one of the ten, and the step aborts. |
| | **A person is there with half of their keys** | |
| What `invite` prints in production | The organiser's own | A script would go on, and hundreds would share one credit for good. |
| | **An error that names the three choices** | `init` prints the organiser's, so that its output still enrols. |

**A trap.** After a reboot, coordinators wait until the absent voters are no quorum. That is safe only if they count as the commit did. So both take the persons from the last receipt, which names them where they have several voters.

**A hole that was there.** The name could be cut out of an invite, and the key then enrolled as nobody's. That lost only credit, but would now win a voice. A new ticket is marked, and is refused without its name.

A person's own machines are separate witnesses against each other, or a lab with one invite would have no guard. For the same reason a stage that is all one person's has as many voices as keys.

## What it costs, and leaves

- A stage of two persons is like one of two machines: if their weights differ, it is a tie, and all replay.
- Weights in the average, seats, disks and the owners' cosines still go by key. So do the counts that only hurry or slow a step.
- A checkpoint's checker is another person's if the stage has one that fits. Otherwise one person's two computers do.
- A personal invite of an earlier release can still have its name cut out, until `revoke --and-its-invite` withdraws it.
- Two names of one human are two persons. Only the organiser's list can tell.
