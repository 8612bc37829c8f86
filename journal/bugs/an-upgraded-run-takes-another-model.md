# An upgraded run took another model and tokenizer

**Fixed.** WRONG

**Found by** a model testing the operator's tools from outside.

**How it showed.** In a ready trainer's run that 15125bd6 began, an edition trained the old weights with another `rope_theta`, on other token ids.

**Cause.** Editions are held to the first recipe's `fixed.` settings, and that release gave none for the model.

**Fix.** There, each edition is held to the one before: to its `fixed.` settings, or if it has none, to its configuration and its data, whose digest covers the tokenizer.

**Test.** `test_no_edition_brings_another_model_or_tokenizer`.

**Cost.** The first edition after an upgrade cannot have other data. At first it could still [add a key](an-upgraded-run-takes-an-added-key.md).
