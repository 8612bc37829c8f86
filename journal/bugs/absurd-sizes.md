# `init` took a `--values` that cannot work, and an absurd `--cores` crashed a peer

**Fixed.** CRASH

**Found by** the review of `394f3b0`.

**How it showed.** A run of more than 2^34 values was created, though every peer refuses its schedules. `--cores 3000000000` ended in the runtime's `procresize: invalid arg`.

**Cause.** Neither flag had an upper bound.

**Fix.** Both have one, and so has `--memory-mb`, with an error that says what it is.

**Test.** cmd/swarmweave: `TestSizesThatCannotWork`.

**Cost.** None.
