# A light peer

The aims: an idle peer takes 40 MB and 1% of a core, and 1 Gbit/s each way takes one core. Nothing measured either, so
the lab now reads each peer's figures from `/proc` as a round opens and ends. `scripts/benchmarks/cost` runs two scenarios made
for it, and [the footprint](../docs/volunteering.md#memory-and-disk) says what is counted. The machine was shared, and its other load
moves these figures by a third.

## One core is cheaper than eight

The first figure was 0.73 cores for 422 Mbit/s, with 16 peers and 500 MB. I expected hashing, TLS and the sum. In
`perf`, 39% was Go's scheduler and 12% its monitor thread. With a core to spare, Go wakes a thread for each frame that
arrives, and the thread then waits for the peer's one lock. The 640-peer runs never showed it, because the lab gives
crowded peers one thread. A volunteer would have paid it.

Now a peer runs on one core (`--cores`), and borrows four more only to pass over a whole vector.

| The worst peer's cores | 8 cores | 1 core |
| --- | --- | --- |
| `fast-16`, about 430 Mbit/s, two runs each | 0.67, 0.58 | 0.35, 0.32 |
| its median ratio in those runs | 1.33, 1.33 | 1.36, 1.29 |
| `cost-gigabit`, back to back | 0.81 at 1047 Mbit/s | 0.74 at 995 |
| three peers on an 8-core virtual machine | 1.28 at 895 | 0.80 at 696, in a slow round |

So the gain is large where flows are many and slow, and small where each write is already large. With one core,
`cost-gigabit` has also given 0.81 at 682 Mbit/s (below) and 0.79 at 900, which is 0.88 at a full gigabit. In the cheapest rounds, at 0.6 cores, the scheduler is 6%. Hashing is 13%,
copies out of the kernel 11%, writing files 10%, AES 10%, checksums 6% and the sum 4%.

One round of the nine took 16.0 s instead of 10.6, and 12.5 s of processor instead of 6.4. I have no profile of it. In
one from another virtual machine, 44% was the kernel clearing fresh pages for its cache, against 4% here, so I suspect
memory that the host had yet to supply. On one core such a cost slows the peer down.

## Tried and dropped

- **Waking once a frame.** A slow flow's frame comes in several packets, and a third of a slow peer's time is going
  to sleep and waking. `SO_RCVLOWAT`, set to what the TLS record lacks, should save that. On an eighth of
  `commonweal-640-small` the machine was 39, 40 and 42% busy without it, and 39, 32 and 42% with it; the worst round
  was a little worse in all three. It would also blind the meter within a frame.
- **Looking for NaN eight values at a time** went from about 4.3 to 8.4 GB/s. That is 2% of a peer, for a bit trick.

So the 640-peer runs gained nothing here.

## Idle

As one of 80, with a connection to each, a peer took 0.35% of a core from the start, and 37.6 MB. Only 5 MB of that is
live heap, half of it TLS's buffers. A resting peer now lets garbage grow by a quarter instead of doubling: 35.9 MB.

Most of the rest is the binary: 21 MB then, touched largely as its 280 packages start, etcd's among them. The binary has
since grown from 38 to 41 MB, and the figure with it, to 39.3 and 37.7 MB in two runs. **The margin is thin**, and the next large
dependency will cost the aim. Unmapping those pages at rest would lower the figure and free nothing, since the system can
already drop them, so it was not done. A separate binary for peers would be a real cure, at the price of having two.
