# Honest trainers that were turned away

## The problem

The recipe and the sketches had only been tried with AdamW and SGD. From outside, `ReduceLROnPlateau` was accepted,
killed every trainer at step 1, and was then the run's recipe for good. A first trainer with `capturable=True` crashed
everybody without a GPU. And a LoRA run could not start from the model that everybody has: the plain base.

## Declining before the recipe is given

The false assumption was that whatever can be described can be trained. A recipe is permanent, so whatever will fail
must fail before it is sent.

| Option | Why not, or why |
| --- | --- |
| A list of classes that are declined | It knows nothing of other libraries' classes. |
| A trial step on a copy | It is the most general, but needs a second model and optimizer in memory, and hooks would touch the original. |
| Support `ReduceLROnPlateau` with an averaged loss | People step it once an epoch, with a validation loss. Stepping it with each training loss would be another schedule under the same name. |
| **Read `step`'s signature, and save the state to nowhere** | It costs nothing, and states the rule itself: a step must follow from the average alone. |

These were judged by argument. The signature declines `LBFGS` and `ReduceLROnPlateau`. `SparseAdam` alone is named,
as nothing about it shows that it needs sparse gradients. An optimizer that puts an object into its state only when it
steps is still found out too late.

## A state has no switches

The recipe left out `fused`, `capturable` and the like, but the state had them, so loading overwrote each trainer's own.
Now one list serves both. Trainers with different switches also save the same bytes, and so can serve a fetch together.

Trying every class found a bug that nobody had reported. With weights in bfloat16, torch rounds the float32 scalars of
`NAdam` and `ASGD` to bfloat16 as it loads them, so a late joiner had another state than those it had fetched it from.
A state now keeps its types, where torch has `preserve_state_dtype_on_load`.

## A base model for adapters

Two things stood in the way: the file has no adapters, and PEFT renames the tensors that it does have.

- **Any missing tensor could have been allowed.** But then a wrong model, of which the file has nothing, could become
  the recipe. So a trained tensor may be missing only on top of frozen ones, which must all be there.
- **The state could have used the base's names.** Then `transformers` would load an export and drop its adapters with
  a mere warning. **The coordinator could have guessed** that one name is another with words added, and a wrong guess
  would be silent. So the trainer says it: a tensor of the recipe may have a `base_name`.

## The sweep

`python examples/optimizers.py` tries the 15 optimizers and 16 schedulers of torch 2.16, each for 50 steps. One peer is
limited to scalar kernels in torch and to AVX2 in its libraries, and one joins at step 17. In float32, and again with
`--dtype bfloat16`, 28 trained with no refusal and three were declined. The replicas ended within 1e-7 of each other in
float32 and 8e-5 in bfloat16, but for Muon, at up to 4e-5 and 1e-3. This model is too small to show the refusals that Muon had
met elsewhere, which the sketch's tolerance had to mend.
