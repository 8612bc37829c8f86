# Dealing a dead peer's microbatches again

## The problem

A fast peer of the real job has up to half of its stage's microbatches. Its death took all of those out of that stage, and those under way
out of the stages before it.

## Options

| Option | Outcome |
| --- | --- |
| The loss travels back with the stage at which it happened, and the microbatch counts again only in earlier stages | It needs no agreement, but the dead peer's own stage stays short, and that is the one that has the fewest. Not built. |
| The sender keeps a copy, and sends it to another peer | It cannot know whether later stages have counted it. Not built. |
| **Bar the peer in the ledger, take two censuses, and deal again with a bit for each stage** | Chosen. It mends what was under way and what was finished alike. |

To count a silent peer's microbatches elsewhere is safe only if its own gradient never counts, under any leader. Hence the ledger. It also lets a new leader go on
dealing past a dead peer of the first stage, which used to end the step's dealing.

## Figures

In `pipeline-faults` with overlap, the three steps in which a peer was barred while dealing were steps 5, 7 and 8. Steps 5 and 8 lost none of 200.
Step 7 lost 58 to a second peer, whose death was noticed after the last deal. So a death that takes over 15% of a stage is now mended then too.
In 14 steps of `real-job-160`, four dealt 35 to 146 of 500 again and lost none. Their microbatches took 21 to 29 s, and those of the others 15 to 25 s.

## What was wrong at first

- A microbatch that the second census itself called moving was dealt again, and with lagging reports one stage counted it twice.
- A peer that said nothing of repeats passed for one that takes them.
