# A failing hub left exports without their stop tokens

**Fixed.** WRONG

**How it showed.** By reading: the archive's script took any failure to fetch `generation_config.json` for its absence.

**Found by** a model testing the ready trainer from outside.

**Cause.** It suppressed every `OSError`.

**Fix.** Only a 404, a folder without the file, or the offline mode means that there is none. Otherwise the script fails, and is started again.

**Test.** `test_only_a_hub_that_says_so_has_no_generation_config`.

**Cost.** None.
