# With `init --weights`, the first seat could start a run from any weights

**Fixed.** SECURITY, WRONG

**Found by** a reviewer of [an earlier fix](first-weights-hijack.md).

**How it showed.** A seat offered its own weights before an honest one had read the organiser's file. All others loaded them without a word.

**Cause.** One peer makes the first state from the file, and nothing compared the two.

**Fix.** `init` stores a digest of each tensor as float32, bfloat16 and float16. A peer checks first weights against those of the recipe's types before any trainer loads them.
If they differ, it names their author, and gives no state of that stage until they have been replaced. Revoking the author does that, [until a step has committed](first-weights-hijack.md).

**Tests.** Python: `test_first_weights_that_are_not_the_organisers_are_refused_until_their_author_is_revoked`, `test_the_organisers_weights_pass_their_check_in_a_model_of_another_type`; firstweights: `TestOnlyTheOrganisersValuesPass`.

**Left.** The rest of the first state, and tensors of other types, were [mended later](first-optimizer-state-is-believed.md).

**Cost.** 38 more bytes for each tensor in the ledger, and new fields in a request and its reply. `init` reads the file once more, and converts it. Loading first weights takes a call and a pass over them.

**Attacked** by somebody else: on a CPU, with honest models: six pairs of types, `channels_last`, batch and spectral norm, odd buffers, local steps, and a sharded Llama in a pipeline, tied or with LoRA. None was refused.
