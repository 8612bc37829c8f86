# With overlap, a frame is sent under an older plan

**Fixed.** PROMISE

**Found by** a model reading [the project's records](../245-fifty-thousand-seeds.md) (K32).

**How it showed.** On `a525af99`, in `ties --ahead` 520001550 and `states --heavy --ahead --editions` 520005823, a peer sent a frame under an older plan than it had acknowledged.
Both frames were notes to a neighbour. Neither carried an activation or a gradient.

**Cause.** One order brought a newer plan and a course. `Station.Steer` followed the course first, which ticks every open shift, and closed the outdated shift only then. So that one wrote a last note.

**Fix.** Outdated shifts are closed before any course is followed. With that alone, both seeds pass on `a525af99`.
What a peer relays for others is left alone: it has their plan, and its receiver judges it.

**Test.** `TestNoFrameLeavesUnderAnOlderPlanThanThePeerHasAcknowledged`.

**Cost.** None.
