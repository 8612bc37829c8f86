# 582. Inputs have names

**Problem.** The peer named an input, in an event. [A call that ended before that](bugs/an-interrupted-hand-in-seems-not-to-count.md) never learnt the name, and its values were said not to count.

**The rule.** The trainer names its inputs in the request, so it knows the names before anything can count. The peer notes which names went into which hand-in, and a reply's `counted` lists those of the hand-ins in the receipt.
Both are lists. A machine's several trainers put all their names on one hand-in, and a peer that makes several contributions to a step will list those of each. Serial numbers stay the peer's business.

| Option | Verdict |
| --- | --- |
| The trainer's name is the hand-in's | Owners tell data apart by that name. A trainer that used one twice could mix two vectors. |
| Hash every input, and compare | A pass more in each step of a coded run, and a machine's hand-in is a mean. |
| Keep the names in memory | A restarted peer would deny values that count. |
| **Keep them in the dossier, before the hand-in** | Chosen. It costs one small synced write, of at most a second, and only with names. The PyTorch wrappers send none. |

`Peer.average` draws a name for each call. It hashes an input only when a step is asked for again, to tell whether an earlier call's values were these.
