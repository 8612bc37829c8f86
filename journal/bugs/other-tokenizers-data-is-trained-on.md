# Data of another tokenizer was trained on in mid-run

**Fixed.** WRONG

**How it showed.** After such data was published, 139 steps committed, and the loss went from 1.06 to 13.56.

**Found by** a model testing the ready trainer from outside.

**Cause.** Only `init`, `check` and the archive load the tokenizer, and so only they compared it with the data's.

**Fix.** The recipe has the data's tokenizer as `fixed.data_tokenizer`.

**Test.** `test_no_edition_changes_the_model_or_the_tokenizer`.

**Cost.** A run that an older release began has no such setting, and goes on without the check.
