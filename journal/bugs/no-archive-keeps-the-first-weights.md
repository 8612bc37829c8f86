# Without an archive, the first weights leave with their maker

**Open.** HANG

**Found by** a model reading [the project's records](first-weights-leave-with-their-maker.md) (K84).

**How it shows.** The run cannot begin until it returns or is revoked. Other trainers are told so.

**Fixed in part.** A peer that leaves before a step has committed takes its backing back. Weights that nobody else backs then give way as they did before the first hand-in.

**Left.** A maker that dies may only be paused, with a gradient under way. In a pipeline, its microbatches live on in the other stages' gradients, so even its goodbye frees nothing.

**Tests.** `TestARunBeginsThoughTheMakerOfItsFirstWeightsIsGone` passes. `TestAPipelineBeginsThoughTheMakerOfItsFirstWeightsIsGone` is expected to fail.
