# `shard` dropped the later streams of an xz or bzip2 file

**Fixed.** LOSS

**Found** by a model trying files as people save them.

**It showed** as 100 of 1,000 documents and an exit with 0, for a padded `.xz` or a flipped bit in a second stream.

**Cause.** `lzma.open` and `bz2.open` take whatever they cannot read after a stream for rubbish, and end there.

**Fix.** `unpacking.py` gives each stream to a decompressor of its own, skips only zeros between them, and lets every error through. An empty packed file is refused too.

**Test.** `test_every_form_gives_the_same_documents` and `test_what_is_no_prose_is_refused_and_leaves_no_shards`.

**Cost.** A file with rubbish at its end is refused.
