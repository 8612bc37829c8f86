# 583. Only the published code trains

**Problem.** A recipe has tensors and settings, so [a script with another loss](bugs/other-code-trains-along.md) was averaged in, even in a run that had published its code.

**The rule.** An edition that `publish` makes takes no other script, unless it had `--own-scripts`. The peer refuses a recipe that comes without the code's digest, and a hand-in from a trainer that it neither started from the code nor admitted with that digest.
An archive's script is exempt, as it computes no gradient. Stored editions keep their terms until the next `publish`. This stops mistakes: a liar can change its own peer.

To refuse in the coordinator was weighed, but trainers of a run with `--values` give it no recipe.

## With own scripts it is impossible

**Assumed:** the system is given a trainer's recipe, weights, gradients and losses, and cannot read its samples or run its code. Volunteers may hold any data. An honest one must not be refused.

Take a linear model *w* with the run's loss (*w x* - *y*)²/2, and a volunteer whose batch has *x* = 1.

- In one history its script has another loss, (*w x* - 2 *y*)²/2, and its labels are *y*.
- In the other it has the run's script, and its labels are 2 *y*.

For every *w*, both give the same recipe, sketch, loss and gradient, bit for bit, at the same times. Any rule therefore treats them alike, and must accept the second. So it accepts the first.

A digest of the script's source would tell them apart, but that is what publishing does: own scripts exist to differ in their source, for other kernels, devices or loaders.
Whether two sources compute the same function is undecidable, and a prototype that compared kernels refused four of five equal pairs. A second computation of the same samples would drop the first assumption, and needs data that all can read.

[A second reader](603-attacking-the-arguments.md) found that the argument holds.
