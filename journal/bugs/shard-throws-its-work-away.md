# `shard` into a volume or a link threw its work away

**Fixed.** CRASH

**How it showed.** It tokenized everything, failed with a bare errno, and deleted the shards.

**Found by** a model testing the product as volunteers and organisers use it.

**Cause.** It renamed a folder over `--to`.

**Fix.** It works inside a folder that exists, and moves the index into place last. `lost+found` may be there.

**Test.** `test_shards_go_into_a_linked_volume`.

**Cost.** None.
