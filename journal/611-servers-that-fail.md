# A trainer and the servers that it needs

## The shards' server

One 522 ended a trainer, as only four statuses were tried again. A longer list would still have missed a stale page with a 200, or a wrong range. So the check of the bytes has moved inside the loop: whatever does not give the sample that the index names is asked for again, with `no-cache`, after a random pause of up to 10 s.

Waiting for ever would hide a mistyped URL and a damaged shard. So there are two limits. A server that has given a sample gets 15 minutes. One that has not gets 30 s, and so does the same wrong range of bytes again and again, which is what a damaged file looks like. Both are judgements, and were not tuned. The price: a mistyped URL is told at once, but the command ends only after 30 s.

A query that defeats caches was rejected, as it would spoil a signed URL.

## The hub

Each trainer fetched `config.json`, which a gated model keeps from volunteers. `init` now saves it beside the settings, under a name made of the model and its revision, so an edit of either cannot meet a stale file. A line in the settings was the other way, but `init` only appends to that file, and could not replace a stale one.

The tokenizer stays on the hub: published code may have 4 MB, and only the archive needs it.
