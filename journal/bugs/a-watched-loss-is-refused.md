# A sound loss was refused by the watch for weights of no stage

**Fixed.** CRASH

**Found by** a tester of [that watch](a-loss-uses-a-weight-of-no-stage.md), which caused it.

**How it showed.** In a pipeline with `Part(model=...)`, the last stage's trainer ended if its loss was compiled with `fullgraph=True`, or only cast its output to the type of another stage's weight.

**Cause.** The compiler traced the watch itself. And every call that took such a weight and gave a tensor counted as a use.

**Fix.** The watch stands aside for the compiler. It passes over arguments of which only the type, device or shape is taken, and follows a view until its values are read.

**Tests.** Python: `test_but_one_that_reads_none_of_its_values_does_not`, `test_a_view_or_a_copy_of_such_a_head_is_a_use_of_it`.

**Cost.** A compiled loss is not watched.

**What failed.** Nothing. To run a compiled loss once without its compiler could take more memory than the machine has.
