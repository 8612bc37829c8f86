# What no guard can tell

## The argument

Assume that the guard sees only what members hand in, which is a vector, a weight and a loss in each step. Assume too that each member brings its own data, as it does outside a pipeline, and that nobody computes its samples a second time.

Take a linear model with a squared error, and any history in which a faulty member hands in the vector v, the weight w and the loss L > 0 at the weights θ. Let r be the root of 2L.
The sample with the input x = v / r and the label θ·x - r has the loss L and the gradient v at θ. So an honest member whose batch is w copies of it hands in the same three things. Each step has a batch of its own, so this holds for every step.

The two histories are equal in all that the guard sees, and it must treat them alike. So **a rule that keeps a fault out also keeps out some honest member, and a rule that spares every honest member lets every fault count.** All that can be chosen is where the line runs:

- A leap of over 5 times, beside a loss like the others', is taken for a fault, as times -10 would wreck the model within ten steps. So [an honest leap can be suspended](bugs/an-honest-leap-can-be-suspended.md). No average is wrong, and `reinstate` lets it back in as a newcomer.
- All else that is odd is taken for honest work, and so [counts until it is revoked](bugs/attacks-that-look-like-honest-work.md). It is named, and [the run pauses](560-the-guard-gets-its-evidence.md) if the loss keeps rising.

Both kinds of honest member occur in real training: entries [335](335-a-gradient-counts-whole.md) and [460](460-a-leap-and-its-loss.md) measured them.
A pipeline's members share their data, so the argument does not cover a flipped sign there. It is only named there too, as a neighbour can flip an honest member's gradients, and a light member's angles are mostly chance.

[A second reader](603-attacking-the-arguments.md#shared-data) found that it holds for members' own data. With shared data, it covers only a fault's first steps.

## A hearing for a leap, which failed

The guess was that an honest leap shows itself, as its member's loss falls while its gradients count. So a step whose loss was below the leap's mean raised no alarm, and a new low cleared the alarms.
It spared four of eight honest leaps, each of one repeated line in batches of 4,096. With momentum the loss rose for up to four steps, and the gradient opposed the rest from its first or second step, just as times -10 does.
Once such a gradient is left out, the model never learns its data, and the two histories stay equal. The hearing is in commit `1f2d8ab4`, and was removed.

## Three checks that had been loosened

| The old check | Why it was wrong | What stands in its place |
| --- | --- | --- |
| `TestAWrongSign`: a flipped sign is cut, and then suspended | The rule that passed it [suspended an honest shard](bugs/guard-suspends-an-honest-shard.md), and by the argument any such rule does. | `TestAFaultIsNamedForAsLongAsItGoesOn`, and `TestALossThatKeepsRisingBesideASuspectIsHarm`. The benchmark has its aim for names again. |
| `TestASlipFromTheFirstStepIsCaught`, and leaps that tell no loss | Its rule [suspended an honest joiner](bugs/an-honest-joiner-can-be-suspended.md). At the first step all data has the same loss, so that tells nothing either. | The old check holds in a pipeline. Elsewhere the run must pause, and end as low as the bound for a suspension: `test_the_run_pauses_before_a_slip_from_the_first_step_ruins_the_model`. |
| False sums cost 2 retries in 130 steps | It was met by turning the sums off for 64 steps after each false alarm, so one member could have any owner's false mean commit. False sums with a true mean look just like true sums with a false one, until the mean is computed again. | One retry a step, and a false mean straight afterwards must not commit. To name the member, owners would have to sketch its parts too. |
