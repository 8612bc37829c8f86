# An export lost its rotary base for readers that had loaded the first model rightly

**Fixed.** WRONG

**Found** by a model running the ready trainer as an organiser would.

**It showed** as logits that were 38% off in transformers 4.57, with no word.

**Cause.** transformers 5 folds `rope_theta` and its kin into `rope_parameters`, and saves only that.

**Fix.** The export's `config.json` also has each key of the first model's that was dropped, but for those about its files and types.

**Test.** `test_an_export_keeps_the_rotary_settings_in_the_first_models_words`.

**Cost.** None. A script that gives `export_with` a configuration of its own gets what that saves.
