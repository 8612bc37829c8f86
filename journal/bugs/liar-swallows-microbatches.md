# A member that claims great speed can swallow a step's microbatches

**Fixed.** PROMISE

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** A peer said that it was very fast and had nothing waiting. It was given nearly all microbatches, and did none, in every step and in any stage.
One that said that it was fast and full kept slow peers from being dealt any.

**Cause.** Work was shared by each peer's own word alone.

**Fix.** Whoever gives a peer microbatches counts those that it has not seen come out again, also if they are called lost or handed back, and prices them at its own rate.
A station sees the gradients itself. The dealer hears from the second stage what has come from whom, lets no peer owe over half of its window while another owes less, and deals to an idle peer when the best is full.

**What lost.** A cap on one peer's share would slow honest stages, in which one may be fifty times as fast as another.

**Tests.** `TestAPeerThatClaimsGreatSpeedCannotSwallowTheStep`, `TestNoStageLetsALiarSwallowTheStep` (five lies in each of three stages: the others finish 149 to 200 of 200),
`TestALiarThatAsksFirstDoesNotTakeTheWholeStep`, `TestAPeerThatClaimsToBeQuickAndFullKeepsNoOtherIdle`, and `TestAWitnessThatDeniesWhatItGotStopsNothing`.

**Cost.** `Shift` has a new field, `senders`. In 60 random honest swarms, in made-up time, steps took 0.05% longer on average.

**Limits.** A liar still wastes about what is under way at once, which is a large part of a step of few microbatches, and can have the step wait ten deadlines for that.
One that answers each with made-up values is given its share by its speed: it [sends false gradients](../../docs/threat-model.md), which cannot be told without computing them again.

**Attacked** by somebody else, with restarts, deaths and a lying witness in stages of very unlike peers: debts [starved an honest peer](debts-starve-an-honest-peer.md).
