# Five gigabytes

`full-size-16` is 16 peers, 5 GB vectors and two rounds; in the second the largest owner dies after 50 s. The floor
is 200.2 s. Its inputs alone are 160 GB, so it ran on 17 virtual machines of 5 to 8 cores, one peer on each:

    swarmweave lab run full-size-16.yaml --out out/full --hosts … --host-index N

| Run | Undisturbed | With the death | Peak memory |
| --- | --- | --- | --- |
| first | 221.8 s, 1.11 | 271.8 s, 1.36 | 653 MB |
| a hog leaves each machine 2 GB for its peer, the lab and the page cache | 221.4 s, 1.11 | 282.2 s, 1.41 | 635 MB |
| at `db45155`, after changes to the links | 224.6 s, 1.12 | 273.6 s, 1.37 | 629 MB |

These are all the runs that began. Every average was right to the bit, nobody was omitted, and no emulator was
overloaded. Headers take 1.05 of it. The conductor's own clock for round 1 was 220.2, 217.7 and 221.0 s; the
rest is reading 5 GB at the hand-in and again before the reply. A death costs its 53 s and then a whole download,
which a 200 Mbit/s peer cannot do in under 210 s. So 1.31 is the best that dropping a member there allows.

## What was changed first

These came from reading the code with 305,000 chunks in mind, and from runs at 500 MB. The old code was never run at
5 GB, so nothing here says how much each was worth.

**Runs of chunks.** Chunks are sent in an order that hops evenly over the vector. At 50 MB the page cache hides that.
At 5 GB it would be 305,000 scattered writes of 16 KB into the result. Now neighbouring chunks share a turn, so that
there are about 4,096 turns: runs of 1.2 MB at 5 GB, and no change below 134 MB. Larger chunks would have done the same,
but would change every digest, and a frame would hold a slow link for longer.

**The budget is the whole peer's.** `--memory-mb` used to bound only the chunks in memory, and Go lets garbage grow as
large as what is live. Now the chunks get a quarter, and the collector a limit of 70%. An owner's 650 MB is 250 of
chunks, and bookkeeping and garbage. A peer that owns nothing took 111 to 122 MB.

**The result is read back on four cores,** as the input already was.

## Found later, by arithmetic

A peer reminds a neighbour that has been quiet for 2 s of what it has, with a bit for each chunk: up to 76 KB at
5 GB, outside the pacer. On these links neighbours are never quiet. But a 10 Mbit/s peer with 64 owners hears each
only every 0.8 s at best, and if they all fell quiet, reminders every 4 s would take half its uplink. Now the first
is as prompt as ever, and the rest wait until they cost 2 KB/s at most. Nothing changes below 260 MB. The price is that
at 5 GB a second reminder can be 38 s away. Compressing the bits was rejected: for a 50 MB vector, whose order hops
at every chunk, run lengths are longer than the bitmap. Only a unit test holds this; no slow link has moved 5 GB.

## Wrong guesses

- I expected the keepers' `fsync`, the reports and the timeouts to break. None did. Keepers write behind four times
  a second, reports carry counts and not bitmaps, and the deadline's allowances are worked out from bytes.
- I expected the peer to need the page cache, since it reads parts under its one lock. With the hog, an owner read
  under 2 MB/s from disk in a plain round: most parts are reduced before they are evicted. A repair must read
  back all that it has. That run moved slices three times in the repair's first 12 s, which the first did not, and
  lost 10 s. The disks wrote 400 MB/s. A slow one has not been tried.
- Two runs of one round at 500 MB, on one shared machine, took 1.55 and 1.16. That looked like trouble with size,
  and at 5 GB there was none. I did not find the cause.
