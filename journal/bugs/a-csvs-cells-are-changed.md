# `shard` changed a CSV's cells, or refused the file for one byte

**Fixed.** WRONG

**Found** by a model trying files as people save them.

**It showed** as documents that kept a space and their quotation marks, in a file with a space after each comma. Carriage returns in a cell became line feeds. One zero byte refused 5,000 rows.

**Cause.** Only the header was stripped, line ends were translated before `csv` saw them, and bytes were judged by the file.

**Fix.** The header says whether cells are padded, line ends are left alone, and a stray byte spoils only its row. A file with more such rows than a hundredth, and than rows with sound letters beyond ASCII, is in another encoding and is refused.

**Test.** `test_a_cell_keeps_its_own_spaces_and_line_ends` and `test_a_stray_byte_spoils_only_its_row`.

**Cost.** A CSV with carriage returns in its cells gives other shards than before.
