# Idling and replanning

## The problem

`few-owners-120` should take 20 s a step, and the model says that its true links allow 19.9. It took 24 to 25, and the model agreed:
the plan in force was a bad one. It had been made from the rehearsal's figures, in which a few uplinks of 20 or 30 Mbit/s stood at
half that. Beside those the difference between 20 and 30 did not matter, so every stage got some of each. One round later the
figures were right, but a replan could move 5% of the peers, downhill. A stage is as slow as its slowest uplink until the *last* of
those has left it, so no single move gained anything, and ten rounds went by without one.

The false assumption was that the first plan is good, and that later ones only have to repair it.

## Replanning

A replan of large stages now has a second start. It makes a fresh plan with a fifth of the effort, and takes back every move that
is not worth its toll, by swapping the mover with the peer most like it. The cap of 5% is gone. In its place:

- Moving everybody costs 6% of a step. That is less for cold connections than against gains that are only noise.
- A mover is missing while it fetches its state. The stages fetch at once, so about the worst one's loss counts, over 20 steps.
- Meanwhile each stage keeps three quarters of its strength. So a large change takes several replans.

A slowdown is believed only after it has lasted: the planner is shown the better of a peer's figures now and 30 to 60 s ago.
Good news counts at once.

## Idling

Whoever computes must upload a whole vector. In `cities-640` the step waits 40 s for a sixth of its peers. A plan may
now *idle* the slowest uplinks: they get no microbatches, so they hand in weight 0, and the others do that work. The step has as many
microbatches as before. They still get every result, hold their stage's state, and may own and relay.

- The planner tries every cutoff on even stages, searches with the most promising one and without any, and takes the cheaper.
  Idling must gain 1% of a step, and another 1% for each tenth of the peers. At most half of them are idled.
- The peer says so in its log and its status, the page in its remark, and `swarmweave plan` and the lab's report list them.
- An idled uplink carries nothing, so it is probed during the round, and again every five minutes. A newcomer is idled with the
  others until it has been through one round.
- If all the others of a stage are gone, its idled peers work after all, in the same step.

Vectors in the simulator are too small for any of this, so its story `idling` idles a third of the peers by chance.
