# `shard` packed YAML named `.txt`, or any unknown format from a pipe, as prose

**Fixed.** WRONG

**Found** by a model reading the code of `shard`.

**It showed** as keys and dashes in the training text, with no word.

**Cause.** Nothing knew YAML, and a name without a suffix meant text.

**Fix.** Lines of keys that repeat are refused as YAML. A pipe that is not JSON lines needs `--format`.

**Test.** `rows.txt` in `test_shard.py`, and `test_a_pipe_is_prose_only_on_request`.

**Cost.** Prose from a pipe needs `--format text`.
