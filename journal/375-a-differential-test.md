# A differential test of the clients

Ordinary scripts had trained wrongly in 31 ways, most of them where two options met. Each mode's own test fixed the
other options, so none could see that.

`scripts/checks/differential` draws from a seed a way in, its options, odd batches and a fault. It runs that on real
processes, and redoes the run in plain PyTorch, in modules that import nothing of the product.

## What it compares

- **Weights:** those of every batch that counted, of every local step, and of each script at its end, to 1e-5. With overlap, the reference makes the guess itself.
- **Samples:** each member's weight is that of the sound samples that its model was given. None counts twice, a stream has no gap, and all stages count the same microbatches. With no fault, no sound sample may be left out.
- **Declines:** only what the guides decline, and by the option's name.

The reference computes each gradient at the weights that the script noted, once those match its own. Under autocast a
last bit would otherwise decide a rounding. Likewise it checks each hop of a pipeline within the codec's noise, and goes
on from what was received. A free-running reference was not built: `examples/frameworks.py --mixed` has one, and needs 2^-7.

The suite has five fixed draws, a declined one, and three planted errors that must be caught: clipping that is 1% off, a
stream that begins anew, and a codec that is too coarse.

## What it does not see

- It takes the product's word for a step's members, for the step that a batch is for, and for which microbatches a peer counted.
- The model is tiny and on a CPU. No dealt epoch ends, no framework's checkpoint is resumed, and there is one fault in a run.
- With a fault, it accepts any drop or abort. A stream's samples of a step that went on without their trainer are not read again.
- The first guess after a load may lack a hook that runs after the step. Only that one gradient is taken at other weights, and the reference allows it.

## Results

It found two bugs, both now fixed: [most trainers' NaNs](bugs/most-trainers-nans-abort-a-step.md) and
[a NaN under no label](bugs/a-nan-under-no-label-aborts-a-pipelines-step.md) each aborted a step. Later it found [a wrong saved state](bugs/a-save-has-a-guess-in-it.md).

| Draws | Passed | Declined | Failed | Why |
| --- | --- | --- | --- | --- |
| 243 fresh, before the fixes | 234 | 1 | 8 | 1 was the second bug, and 7 the test's own faults |
| 76 fresh | 70 | 0 | 6 | in 5 the reference lacked DiLoCo's new use of the factor, and in 1 it took a repeated microbatch for the counted one |
| 520 fresh, with both fixes | 499 | 1 | 20 | all the test's own: see below |
| 24 fresh, with the test mended | 24 | 0 | 0 | |
| 500 fresh, on `e8499618` | 493 | 5 | 2 | 1 was the saved state, and in 1 the reference added a killed trainer's passes to its successor's |
| 500 fresh, on `2dc75685` | 485 | 4 | 11 | all the test's own, and their records pass the mended reference. It had mishandled a NaN that is now listed with no weight, a repeat of a first microbatch, and local steps that are taken anew |
| 500 fresh, on `15e1788d` | 494 | 6 | 0 | |

Of those 20, the kept records of 17 pass the mended reference. It had mishandled a weightless first microbatch, the
order of a step that was begun anew, and a guess before the first commit. In the other 3 the script had asked for the
organiser's factor a moment before DiLoCo did. They pass with that one note changed, and so did a new run of them and 18
like them, once the script noted what DiLoCo is told.

A draw takes about 20 s, mostly waiting. One driver is bound by its interpreter beyond about 18 jobs. Four, with seven jobs each, made the 520 in seven minutes.
