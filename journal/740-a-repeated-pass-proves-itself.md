# A repeated pass proves itself

These tolerances now hold [only where a script promises that it hides no draw](905-the-same-bits-or-a-whole-trip.md).

## The problem

A repairer uses the gradient that the next stage made for the lost worker's output, if both forward passes were called repeatable. [That word](661-a-stage-that-repairs.md#which-passes-are-repeatable) rested on seeing every cause of a difference.
A generator in a closure that changes only some passes was not seen. `python -m differential.repairs --noise --hides --faults kill` has such a model, and its first repair counted a gradient of another output.

## The options

| | |
| --- | --- |
| Watch every operation, with a `TorchDispatchMode` | No. It sees torch's generators, but not Python's, numpy's or a counter. It also costs a Python call for each kernel. |
| Put a hash of the output's bytes into its trace | No. On unlike processors, or with overlap, no repair would be local. |
| Put a sketch into the trace, and compare in the worker | No. A trace would stop being a value that is equal or not, and the safety argument rests on that. |
| Answer `lost` on a mismatch | No. Later stages have counted the microbatch, so two such answers abort the step. |
| **Send a sketch inside the parcel, and get it back with the gradient** | Chosen: `likeness.py`. The peers carry it unread. |

## The rule

A pass that is called repeatable sends 16 numbers for each output, integers and masks too. The next stage returns them with its gradient.
If they are unlike the pass's own, the trainer answers `other_output`, and keeps its graph. The worker gives the output a new trace, as if the pass had drawn, and asks again. The later stages then run again, as for dropout.
That happens once at most for a pass, since only this output has the new trace.

The old tests of repeatability stay, and are stricter. A trainer makes its first pass twice, and then one in 100. If the two ever differ by over 1e-5, it calls no more passes repeatable.

## What holds

A counted backward pass has the gradient of an output that is as near to its own as this, **whatever has made them differ**:

| | Of each output's size |
| --- | --- |
| Float32, and integers always | 0.1% |
| 16 bits, or autocast | 2% |
| With overlap | 10% |

A sketch's distance is within a factor of two of the true one 999 times in 1000, [if the difference is spread out](835-a-second-reading.md#hidden-draws).
With overlap, two guesses of the weights give two outputs, so a sketch cannot tell a guess from a rare hidden draw of the same size. Guesses that are further apart now get a whole trip.

A near output is no near gradient. With two blocks of GPT-2, other dropout masks moved the output by 7 to 8%, and made the weights' gradient 28 to 60% wrong. So with overlap or 16 bits the second pass matters:
a hidden draw that changes a share *f* of the passes is found after about 100 / *f* of a trainer's. Before that, it spoils only a cell that it has struck, that is repaired, and whose output it has moved by less than the tolerance.
No trainer can tell that cell from one whose lost worker had another guess or processor, as that worker's weights and draws have died with it. Only whole trips for all repairs would end that.

## Measured

With the comparison switched off, the run above failed at its first kill: the gradient was 100% from any that was made for that output. With it, three kills in 24 steps passed, and no step aborted.

**Wrong guess:** that a run has room for a parcel of twice its `--activation-bytes`. The trainer's limit is exact, and an `int8` pipeline stopped 8 bytes over it.
`activation_bytes` now counts the sketch. Where it does not fit, as in an older run, the pass is not called repeatable.
