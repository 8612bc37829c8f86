# A volunteer's limits hold for all that it starts

Each limit had been built into the peer, and uv, the script and the doctor went around it: 40 MB came at 300 Mbit/s under a limit of 1.

| Way to hold other programs | Why, or why not |
| --- | --- |
| A network namespace or a cgroup | It would hold every program, but only on Linux, and with rights that volunteers may lack. Not built. |
| A second limiter, in the proxy | Together they would allow twice the limit. |
| **The cap's proxy, with the lanes' own limiter** | Chosen. It runs whenever a cap, a speed or `--bind` is given. |

Programs that ignore the proxy's variables still go around it. `NO_PROXY` no longer lets them, but for loopback: the proxy heeds it in their place.

## Measuring the link

A speed limit that follows from the cap would slow the rounds too, and ending the rehearsal would leave the others unmeasured. Neither was built.
The capped peer alone leaves the rehearsal. Two volunteers on loopback, limited to 2 Gbit/s, waited 15 s and then took three steps of 8 MB, once each:

| Cap | Used before | Used now |
| --- | --- | --- |
| 6 GB | 2,419 MB | 531 MB |
| 0.2 GB | 196 MB, and no step | 97 MB |

The steps are about 54 MB of that. The rest is over 5%, probably by what flows while the word reaches the conductor.
