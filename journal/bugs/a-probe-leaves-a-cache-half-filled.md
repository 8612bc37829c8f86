# A probe left a module's cache half filled

**Fixed.** WRONG ANSWER

**Found by** [a second reading](../835-a-second-reading.md). No release had it.

**How it showed.** A module filled a table of positions as far as it had needed it, and kept that length in an attribute. After a question with a longer sequence than its own so far, its outputs for such sequences were off by 150%.

**Cause.** [The probe](../741-a-known-answer.md) put the buffers back, and not the attribute.

**Fix.** It puts both back, and what is in the attributes' dicts, lists and sets. A length that is kept deeper, or outside the module, is not.

**Test.** `test_a_question_with_a_longer_sequence_leaves_a_modules_cache_whole`.
