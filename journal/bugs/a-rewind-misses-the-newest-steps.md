# A `rewind` just after some steps said that there was nothing to give up

**Fixed.** FLAKY

**Found by** runs of the suite, in two tests.

**How it showed.** "Stage 0 has decided no step after 3", when it had decided five. Nothing changed.

**Cause.** The command goes by the overview, which trails the ledger by a quarter of a second or more.

**Fix.** It looks again for 3 s before it refuses for that reason.

**Test.** `test_a_broken_edition_loses_nothing_and_a_rewind_goes_on_with_the_present_one`, which is unchanged, and failed only now and then.

**Cost.** That refusal takes 3 s.
