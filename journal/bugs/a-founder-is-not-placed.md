# Once, a stage of four founders had only three

**Open.** FLAKY

**Found by** a model repeating `test_a_peer_that_turns_to_other_data_counts_in_every_step` on an overloaded machine.

**How it shows.** Four peers join a run without a recipe, and their trainers give one at once. One then waits 120 s for four peers in its stage, and sees three, at step 1, with nothing handed in.
Another run of about 35 failed after as long, but its output was not kept.

**Cause.** Not found: the programs' logs were gone. That set-up alone passed 384 more times, most of them on starved cores. Nothing in it is particular to this test.

**Test.** None, as it does not repeat.
