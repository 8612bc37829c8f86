# Three blind spots of the wrappers

## A loss's foreign weight

Without `Part(model=)`, [a frozen head of no stage](bugs/an-unwatched-loss-uses-a-foreign-weight.md) looked like a teacher. The wrapper guessed the model from the layers that torch had put together, and patched `Module.__setstate__` for that.

One option was to require `model=` of every stage. That breaks every script that follows the guide's first example, though its loss uses no weight at all.
So it is required just where it decides: with no `model`, a loss that reads any parameter outside its stage is refused. The guessing is deleted. Every loss is watched now, and not only a part's first, which missed a head for a rare task.

## A factor that nothing can verify

[A class that could not be copied](bugs/a-hidden-rate-misses-the-factor.md) was taken to read its rate. Now a copy with all its tensors is tried if the small one fails, and if that fails too, the trainer stops before it applies the step. The cure changes no recipe.
To scale the weights' change instead would need no rehearsal. But an optimizer with a second iterate, as the schedule-free ones have, would take the rest of the step later.

## A change that is undone: no fix is possible

**Assumed:** the script's `forward` is any Python code, may draw random numbers, and shares the weights' memory with the script's other threads. The wrapper sees a pass's input and output, and can read that memory and torch's counters at any moments that it chooses, but not during a kernel.

- **History A.** The module computes *f(w, x)*. Just as a pass's kernel reads a weight, another thread writes *w'* through a numpy view, and puts *w* back before the kernel returns. The output is *f(w', x)*, which is wrong.
- **History B.** No thread writes. The module is one with noise on its weights, and this pass has drawn the noise *w' - w*. The output is *f(w', x)*, which is right.

In both, every reading of the weights gives *w*, no version counter moves, and the input and output are the same. B must count, so A does.
Computing again does not tell them apart: in A the thread may write again, and in B the module may have a generator of its own, which the wrapper allows.

Version counters would see only writes that go through autograd's own tensors. [A prototype](bugs/an-undone-change-taints-a-pipeline.md) saw one of five usual ways, and refused a sound layer.
So it is a limit: no other thread of a script may write to the weights while `step` runs.

[A second reader](603-attacking-the-arguments.md) found that the argument holds.
