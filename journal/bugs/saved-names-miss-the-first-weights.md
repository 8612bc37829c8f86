# A head that transformers saves under another name began at random

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** With `init --weights` and a folder that `save_pretrained` wrote, GPT-NeoX's trained head on a frozen body was taken for a new adapter, and step 1 committed on random values. With LoRA, or with Mixtral, every trainer was told to use the run's model, as it did.

**Cause.** A tensor was taken to be saved under its name in memory. transformers 5 renames some, and cuts others into pieces.

**Fix.** The wrapping asks transformers what it would save. A new name goes into the recipe, beside those of a tied weight. A tensor that would be rearranged is never taken for a new one, and the error names `save_original_format=False`.

**Tests.** Python: `test_a_tensor_that_transformers_saves_under_another_name_is_the_organisers` and `test_tensors_that_transformers_saves_in_pieces_are_declined_with_a_remedy_that_works`.

**Cost.** It calls a function that transformers does not document. If a release drops that, names are matched as before, and these tests fail.

**What lost.** To refuse a new tensor while the file has an unused one of its shape would refuse adapters in a pipeline, where the other stages' tensors are unused, and would miss pieces.
