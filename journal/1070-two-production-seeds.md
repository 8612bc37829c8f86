# Two seeds of `states --production`

Seeds 1139 and 1347 fail on 0e948580. They pass on e2973d10 and 49e92ac3, but only because they take another course. Neither is a loss or a wrong answer.
In both, and in a third failure that retakes brought, the simulator differs from the product's rules. The simulator was left as it is, as nobody else could have read a change to its judge in time.

| Seed | The judge says | What happened |
| --- | --- | --- |
| 1139 | A step aborts for too few voters 4.6 s into a deadline of 10 s. | All volunteers had lost their disks, and returned with new keys. The stage's only voters were old keys. When a plan dropped them, `admission.IsHopeless` ended the step at once, as [it is meant to](835-a-second-reading.md). The judge knows of no such early abort. That rule is older than the planner's list of needs. |
| 1347 | Stage 0 is undecided at its hard end of 11 s. | It had its result after 5.6 s. Stage 1's only worker had crashed after its own result, and computed the step again, which committed after 11.6 s. [A wait for other stages does not count](../docs/promises.md), but the judge excuses it only until their first hand-in. |
| 1347, retakes 249 and 630 on 49e92ac3 | A production step commits on one machine's weights. | A machine showed a sketch, was wiped, and showed it again under a new key. Simulated peers send no marks of their computers, so the conductor took the two keys for two. Real peers send them. |

The third was checked with a build whose simulated peers send marks, which its planner ignores so that the course stays the same. The conductor then dealt no microbatches until another machine had the state, and both retakes passed.
So the simulator does not test the marks, and giving them to its peers for good would move its seeds.

Of 1139's retakes on 49e92ac3, 12 of the first 50 fail as it did, and `TestOtherSeedsWithStates` has it. Over 270 retakes of 1347 showed its failure in none, so it has no test.

[A plan that takes a stage's last live trainer](bugs/a-plan-takes-a-stages-last-live-trainer.md) stays open.
