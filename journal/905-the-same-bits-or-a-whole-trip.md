# The same bits, or a whole trip

## The problem

[A repair used another pass's gradient](740-a-repeated-pass-proves-itself.md) if the two outputs were near. [A rare draw from a hidden generator](bugs/a-rare-hidden-draw-spoils-a-repair.md) could pass for rounding, or for another guess of the weights.
A microbatch that a trainer computes again for want of memory had the same hole, with no repair at all.

## The options

| | |
| --- | --- |
| Narrower tolerances | No. Any tolerance hides some draw, and a near output is [no near gradient](761-parcels-on-disk.md#dropout-still-takes-a-whole-trip) |
| A hash of the operations, their numbers and their foreign tensors, through a `TorchDispatchMode` | No. It would see any draw, even at other weights. But it costs a Python call for each kernel, and compiled kernels pass it by |
| A hash of the autograd graph | No. That does not keep noise that was added |
| Whole trips for all | No. Equal bits are proof enough, and are the usual case without overlap on like machines |
| **Equal bits, unless the script promises that it hides no draw** | Chosen |

## The rule

A pass sends a hash of each output, and gets it back with the gradient. It uses that gradient only if the hash is its own. Otherwise the later stages run again.
So **a counted backward pass has the gradient that was made for its very output**, whatever the module draws and however seldom.
With overlap two guesses never give equal bits, so no pass is called repeatable, and none pays for a hash.

The hash stirs each word with its place, and adds them up, on the device. It is against accidents, not against a liar. For 2,048 by 2,048 values on a loaded CPU it took 5.7 to 6.3 ms, and the sketch 4.6 to 7.0; in one piece, and not in blocks that fit the cache, it had taken 26.
**Wrong guess:** that the sums of rows and columns in a state's fingerprint would do. A second reader negated one channel of 512, and in 49% of the draws the signs cancelled.

A microbatch that is computed again must have equal bits too. Its first pass now makes a graph and drops it, as torch may choose other kernels where no gradient is wanted.
That also shows which outputs are constants, which used to be remembered from another pass. If the bits differ, the stage keeps all its graphs, as before.

`Stage(repeatable=True)` promises that the output follows from the input, the weights and the global generators. Then 740's tolerances hold, with all its checks.
The ready trainer promises that. It runs no remote code, and in transformers 5.23 a search found a generator only in two models of speech, which keep it as an attribute.

## What it costs

A script that makes no promise takes whole trips with overlap, or between unlike machines. [In simulation](532-what-a-death-costs.md) that is 2 to 4 points of the real job's goodput, and 11 to 16 of `everyone-640`'s. [On real processes](761-parcels-on-disk.md#measured) no time showed.
The lab's emulated trainers call their passes repeatable, so its figures are those of the ready trainer, or of a script that promises.

## On real processes

`python -m differential.repairs --victims 1 2` passed all 12 runs, and all 12 with `--overlap`, whose script makes the promise. That is 168 strikes, with no abort.
One more run had overlap, a hidden generator and no promise. Its seven double kills passed too.
