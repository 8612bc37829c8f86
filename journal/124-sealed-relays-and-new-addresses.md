# Sealed relays, and addresses that change

**The problem.** [The switchboard](123-the-switchboard.md) keeps TLS from end to end, but a pipeline's neighbours behind NAT go through a peer, which ends the TLS of both.
It could change an activation in its sender's name, and the guard would then blame the sender.

| Option | For | Against |
| --- | --- | --- |
| Send them through the switchboard | Deletes the station's relay | Every activation crosses the organiser's 200 Mbit/s, though peers could carry it. Not built. |
| A switchboard in each open peer | One way to relay | Its bytes would bypass the station's pacing, windows and budget, which the simulator covers. Not built. |
| Sign each frame | No key to agree | A signature for every 16 kB, and the relay still reads. Not built. |
| **Seal each frame** | The station's rules stay, and the simulator runs the real thing | 28 bytes a relayed frame, and 35 a report |

The key is X25519 between two lives, and the conductor passes the public halves on. With the peers' lasting keys, a relay could have replayed an earlier life's notes.
A neighbour whose key has not come yet is left out until it has, so nothing is ever sent unsealed. The cost in time was not measured. A relay can still drop frames.

## Soaks with new addresses

The lab's `renumber` gives a peer another public address and tells nobody. The judge excuses no drop for it. Each row is one run of 16 peers, on a machine that was 70 to 85% busy.

| `lab soak --renumber` | Rounds | Faults, and of those new addresses | Outcome |
| --- | --- | --- | --- |
| `--nat --seed 1` | 35 | 50, 17 | All committed, and no promise was broken |
| `--nat --stages 2 --seed 2` | 25 | 41, 11 | The same |
| `--seed 3`, with open ports | 25 | 39, 11 | The same |

In the first, a round in which an address changed took some 8 s, where a quiet one took 3.

## The abort with seed 2

An earlier soak with two stages aborted one step after a cut of 3.1 s, and its control without NAT one after a pause of 9.7 s. Both are
[the rule for stages that have counted different microbatches](bugs/paused-machine-splits-the-stages.md), which the protocol's page states. The lab exits with 1 for any abort, also one that is allowed.
Whether a fault splits a step depends on where the microbatches are at that moment, so a seed does not fix it.
The release `6bd6e28e` passed that soak in one run. With six peers and three cuts of 4.5 s amid the microbatches, it aborted one step of five with the same words, and exited with 1.
