# Padding that a module derives from its tokens has an honest kernel outvoted

**Open.** CRASH

**Found by** a model fixing [the same for masks](padding-outvotes-an-honest-kernel.md).

**How it shows.** A module makes its mask from the padding token, batches are padded on the left, and trainers have different attention kernels. Their answers to the probe differ, so the fewer stop. So they do if a mask has another name than `attention_mask`, and a kernel skips padded places.

**Cause.** The probe judges padded places unless an `attention_mask` marks them. Another mask may mark what is [no padding](a-masks-empty-row-blinds-the-probe.md).

**Not fixed.** Nothing says which token is padding, and to move or replace tokens could make an input invalid, which on a GPU ends the process. Pass the mask as `attention_mask`, or give `check_gradients=False`.

`test_kernels_that_differ_only_at_padded_places_answer_alike[derived]` and the `mask` cases of `test_causal_kernels_that_differ_only_after_the_last_token_answer_alike` are expected to fail.
