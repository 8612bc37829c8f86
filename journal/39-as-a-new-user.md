# As a new user

We tried the README in fresh clones with empty Go, pip and uv caches, as root and as a user with nothing but a home folder.
For that user `/dev/net/tun` was out of reach. The machine was Debian 12, with 12 cores that other jobs also used, and
packages from nearby. Most of the home folders were in memory. Each figure is one run.

| | As root | Not as root |
| --- | --- | --- |
| `scripts/demo`: download and build | 26 s | 26 s |
| `scripts/demo`: the run | 60 s, on emulated links | 45 s, on loopback |
| its median round, with equal slices and weighted ones | 6.53 s, 3.79 s | 6.03 s, 3.28 s |
| `scripts/test` | 6 min 5 s, and 11 GB | 7 min 6 s, and 11 GB |
| `pip install ".[torch]"`, beside the overload below | 5 min 56 s | 6 min 4 s |
| the README's five lines: 40 steps of a tiny model | 5.3 s | 5.7 s |

Not as root, the tests that need the emulated network are skipped. The lab in a user namespace was not tried.

## What it found

- **The tests fail on a starved machine.** The first try ran both suites and both installs at once on those cores, at a
  load of about 135. Five and seven of the ledger's tests failed, and two and three of `endtoend`. They timed out, or met
  a drop or an abort that they did not expect. The table has the second try: one suite at a time, on later commits, at a
  load of 13 to 37. Nothing was done about it, so the first try would probably fail again.
- **The examples spent minutes spinning.** Their checks ran torch on every core, and on a busy machine its threads mostly
  wait for each other. On one thread `data_parallel.py` took 71 s and not 146, and `pipeline.py` 79 s and not 332.
- **The README's steps did not fit together.** Its run had `--values 1000000`, which refuses any model of another size.
  Its two peers had no trainers, so steps would wait for them, and one held the port that the five lines need. The README now
  has only what the five lines need, and the rest is [a page of its own](../docs/first-run.md).
- It did not mention a virtual environment, without which Debian's Python installs nothing, and it asked for 6 GB of disk.
- On loopback the demo said that a peer sent 0 Mbit/s. Only the emulator counts bytes, so it now leaves that out.
- One `endtoend` test called a peer's socket before the peer had made it. It now waits for the socket.
