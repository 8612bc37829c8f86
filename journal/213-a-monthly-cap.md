# A monthly cap

A home line moved 8 TB a month, and `--up-limit-mbit` could only slow it.

## What to count

| Option | Why, or why not |
| --- | --- |
| The interface's counters | They have the household's traffic too. |
| `TCP_INFO` of each socket | Exact, with what was sent again, but only on Linux, and lost at a kill. |
| **Reads and writes, plus 172 bytes for each 1,400 begun** | The same on every system. It takes one acknowledgement for each packet, which is too many, on purpose. |

Torch's packages are gigabytes, and a script streams its data, so the peer's sockets alone would miss much. With a cap, uv and the script
are given a proxy on loopback, whose sockets count alike.

A volunteer in a network namespace of its own, with one other, against its interface's counters. Packets had 1,500 bytes, and each row is one run:

| Vector | Cap | Counted | On the interface |
| --- | --- | --- | --- |
| 8 MB | 300 MB | 293.6 MB | 274.3 MB |
| 8 MB | 150 MB | 147.4 MB | 137.9 MB |
| 4 kB | not reached | 10.6 MB | 9.7 MB |

So the count is 7 to 9% high. That and the 2% below the cap are the room for packets that are sent again. A line that loses packets was not measured.

## Leaving

A peer that leaves may have the last copy of a state, so it goes while its saved states still fit. If the hand-over takes more, the sockets
fail at 98%, and the folder keeps the state. Spreading the cap over the month by slowing the peer was not tried: rounds would wait for it, or drop it.

The file runs 0.2% of the cap ahead of the count, so it is written some 500 times a month. A kill forgets only what moved beyond that since the last look, a quarter of a second before.

## The estimate

Four vectors a step would leave out activations, checkpoints and newcomers. Every glance has what each seat's link carries, so `doctor` takes the mean of those.
In the first run above it said 28.0 TB for 30 days, and ten seconds of the interface came to 26.9. In the other two it said 9.7 against 16.8, and 0.15 against 0.30.
It was asked after the volunteer had left, so its mean has the time in which one peer was alone, and the machine was overloaded. Take it as right to a factor of two.
