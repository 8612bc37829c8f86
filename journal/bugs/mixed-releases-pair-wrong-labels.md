# Volunteers of two releases paired one microbatch's inputs with another's labels

**Fixed.** WRONG

**Found by** a tester of [a fix for numbers that jump](microbatch-numbers-jump.md), which caused it.

**How it showed.** The leader changed amid a step of a pipeline with an old and a new volunteer. The first stage read the inputs of microbatch 95, the last the labels of 31, and the step committed.

**Cause.** Only a new client on a new peer took the remainder of a new leader's numbers.

**Fix.** That is undone: the script gets the task's number as it is.

**Tests.** Python: `test_a_script_gets_the_numbers_that_an_older_client_gives`.

**Cost.** The numbers jumped again, until the coordinator was mended.

**What failed.** Nothing.
