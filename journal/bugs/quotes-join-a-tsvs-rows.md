# Quotation marks joined a TSV's rows

**Fixed.** WRONG

**Found** by a model trying files as people save them.

**It showed** as 301 rows in one document, and as two of four persons without an invite. An inch mark refused a whole file.

**Cause.** TSV was read with CSV's quoting.

**Fix.** It has none, unless the file shows it: [entry 1040](../1040-tables-that-can-be-read-two-ways.md).

**Test.** `test_a_tsv_has_quoting_only_if_it_shows_that` and `TestEachPersonOfATableIsFoundInItsColumn`.

**Cost.** Both commands ask for `--quoting` or `--no-quoting` where both readings fit.
