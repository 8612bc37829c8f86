# After a rewind, archives fetched given-up results until their disks were full

**Fixed.** HANG

**Found by** a model that put a pipeline with two archives through faults and rewinds, on real processes. It showed in one run of four.

**How it showed.** Both archives fetched steps 609 to 628, which two rewinds had given up, set each aside, and fetched it again. That filled 4 GB in 50 s, and the stages then waited for their archives.

**Cause.** By reading: results are held back from the step that an archive's script has reached. That stayed 608 after the rewinds, and a way that begins among given-up steps leads through them.

**Fix.** Such a script counts as being at the rewind's step. And a shelf fetches no result that was given up, whoever asks.

**Tests.** `TestNoResultsAreHeldBackFromAStepThatWasGivenUp`, `TestNoResultIsFetchedThatWasGivenUp`.
