# A seed that a hook had set did not reach the stream

**Fixed.** WRONG

**Found by** a model testing [a fix](lightning-reads-before-the-epoch-is-opened.md), which had caused it. It was in no release.

**How it showed.** Each volunteer took its own seed in `on_train_start`, and all trained on the same samples. And a fit crashed if an earlier `setup` had asked for `estimated_stepping_batches`.

**Cause.** The stream kept the generators as its first fetch had left them, and a hook's seed passed for the model's draws. In the second case `Opener` had never seen the loaders built.

**Fix.** The first epoch has two sets of numbers: those of the building, and those after its hooks. Neither needs the other to exist.
A restored loader that has drawn more in its building than the first one did has wound itself forward, and is not set back. To judge that by its having no length was wrong for torchdata's.

**Tests.** `test_a_seed_in_a_hook_reaches_the_first_epoch`, `test_the_loaders_may_be_built_before_the_callback_is_set_up`.

**Cost.** [A restored loader can still miss such a seed](a-streams-own-generator-is-rewound.md).
