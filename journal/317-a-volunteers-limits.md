# A volunteer's limits hold for all that it starts

Each limit had been built into the peer, and uv, the script and the doctor went around it: 40 MB came at 300 Mbit/s under a limit of 1.

| Way to hold other programs | Why, or why not |
| --- | --- |
| A network namespace or a cgroup | It would hold every program, but only on Linux, and with rights that volunteers may lack. Not built. |
| A second limiter, in the proxy | Together they would allow twice the limit. |
| **The cap's proxy, with the lanes' own limiter** | Chosen. It runs whenever a cap, a speed or `--bind` is given. |

Programs that ignore the proxy's variables still go around it. `NO_PROXY` no longer lets them, but for loopback: the proxy heeds it in their place.
