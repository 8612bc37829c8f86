# `shard` packed JSON lines as prose

**Fixed.** WRONG

**How it showed.** From a pipe, or from `data.jsonl.00`, the samples had braces, keys and escapes, and no end tokens.

**Found by** a model testing the product as volunteers and organisers use it.

**Cause.** It went by the file's name alone.

**Fix.** A file whose first line is a JSON object is read as JSON lines too.

**Test.** `test_json_lines_are_known_under_any_name`.

**Cost.** Prose that begins with such a line is refused, with the line's number.
