# `shard` packed a damaged Parquet page, and refused text that was stored as bytes

**Fixed.** WRONG

**Found** by a model trying files as people save them.

**It showed** as 200 garbled documents after one flipped bit. A file from Hive was "no text".

**Cause.** Arrow verifies pages only on request, and gives a column without the mark of a string as bytes.

**Fix.** Pages are verified. Each row's bytes are decoded by themselves, and 32 rows are held at a time, not 1,024.

**Test.** `flipped.parquet`, `hive.parquet` and `latin.parquet` in `test_shard.py`, and `test_a_parquet_files_memory_is_level`.

**Cost.** A file that was written without checksums cannot be verified.
