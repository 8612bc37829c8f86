# Hearing of a batch that a scaler skips

A `GradScaler` does not call `step` after an overflow. If a peer's own guess or local steps are the cause, every batch overflows, and the wrapper never runs again.
The options were judged by argument, and only the last was built.

| Option | |
| --- | --- |
| Take no guess from a large gradient | No bound tells what overflows in a given model. |
| End the guess in `zero_grad` | Loops call that between the two passes, and `Trainer` calls the model's. |
| End it when the refusal arrives | The scale halves with each batch meanwhile, and never comes back from 0. |
| Always claim `_step_supports_amp_scaling` | The wrapper must then unscale, and Lightning's hooks would see scaled gradients. |
| **Claim it only for such a batch** | It is a property, which is true if the weights are the peer's own and a gradient is not finite. All other batches go as before. |

`DiLoCo` waits for eight in a row, since a scaler overflows now and then by design, and starting anew throws local steps away.
A loop that skips `step` by a test of its own is still not heard of. It should call `step`, which leaves a NaN out.
