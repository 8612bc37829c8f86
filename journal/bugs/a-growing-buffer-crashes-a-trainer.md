# A buffer that changes its shape crashes the trainer

**Fixed.** CRASH

**Found by** a model reading [the project's records](odd-buffers-crash-a-trainer.md) (K86).

**How it shows.** The recipe has fixed its shape by then.

**What is fixed.** The trainer blamed its recipe, and advised a change that no edition allows. It now names the buffer, both shapes and the ways out, before it hands anything in (`test_a_buffer_that_grows_is_declined_by_name`).

**No more is possible.** A state must follow from the results alone, since peers replay steps without data. A buffer that grows with one peer's batches does not, and nothing tells a cache from a memory of samples. Nor does anything show, as the model is wrapped, that one will grow.

**Cost.** Such a model needs `persistent=False`, or its largest size from the start.
