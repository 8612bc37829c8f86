# Prompt tuning and trainable tokens did not find their base in the first weights

**Fixed.** PROMISE

**Found by** a tester of the clients, on real processes.

**How it showed.** With `init --weights` and the plain base model, prompt tuning, prefix tuning and LoRA's `trainable_token_indices` were declined: the file had no `base_model.model.embed_tokens.weight`. `394f3b0` had the same rule for names.

**Cause.** PEFT was taken always to put `base_model.model.` before a name. Beside a prompt it puts only `base_model.`, and trainable tokens add `token_adapter.`.

**Fix.** Both are taken out of the name. A trained prompt is read from `prompt_embeddings` in PEFT's file.

**Tests.** Python: `test_adapters_that_rename_the_base_begin_from_the_plain_one`.

**Cost.** None.

**Left.** Of an encoder with more layers, as P-tuning has, PEFT saves only the output. Its tensors start anew, with the usual warning, unless the file has the whole adapted model.
