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

## A whole life

`scripts/checks/life/limits.py` gives one volunteer a network namespace and every limit at once. It installs a package of 30 MB, fetches data, trains beside two others, rests, returns, spends its cap, and gets a Ctrl-C.
The kernel's counters, a packet socket and the servers' logs judge it, four times a second. These are one run's figures, on a loaded machine of 32 cores.

| Limit | Measured |
| --- | --- |
| `--hours`, by `TZ=JST-9` | Before them 12 kB, and no program. In the 5 s after them 0.9 MB as it left, and then nothing until the next. |
| `--up-limit-mbit 16` | 16.4 in the fastest second, and 16.0 in the fastest five. |
| `--down-limit-mbit 24` | **44.7** in the fastest second, and 28.1 in the fastest five. |
| `--monthly-gb 0.7` | 592 MB in its life. |
| `HTTP_PROXY` | The index, the package and the data all came through it. |
| `--bind` | No IPv4 packet from its other address. |
| `--disk-mb 60` | 48.2 MB at most, beside `code`. |
| Two large GPUs and a display's | Two trainers, which each saw one large GPU. |
| Ctrl-C | Exit 0, and no program left. |

The download's excess is 21 Mbit in both windows, so it is one burst: the limiter's half second, and the receive buffers. It is [now 28.6 and 24.9](bugs/a-download-begins-with-a-burst.md). An earlier run had 76.7 and 33.7, which was [a bug](bugs/a-downloads-buffer-outruns-the-speed-limit.md).
The GPUs are a stand-in for `nvidia-smi`. A virtual cable has larger packets than a real one, and so counts fewer headers.

`doctor` foretold 4.23 MB a second, and a minute of the volunteer's training took 3.73.
