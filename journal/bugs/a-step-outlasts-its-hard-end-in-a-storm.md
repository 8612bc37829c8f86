# A step can stay undecided long after its hard end

**Fixed.** PROMISE

**Found by** the simulator.

**How it shows.** In `states --heavy --target` 700005421, step 3 of stage 0 is undecided after 46 s with a leader. Its hard end is at 11 s.

**Cause.** The round had not begun: a stage with one disk waited for its archive, as it must. But `status` showed that only once the leader had heard of a hand-in. The only member was cut off from three leaders in a row, so the wait was shown to nobody.

**Fix.** It is shown as soon as any peer of the stage has a trainer. The wait itself is as long as before.

**Test.** `TestStormsCostNoMoreTimeThanTheyMust`.

**Cost.** Such a stage is called stalled while its trainers still compute.
