# A differential test of the clients

Ordinary scripts had trained wrongly in 31 ways, most of them where two options met. Each mode's own test fixed the
other options, so none could see that.

`scripts/differential` draws from a seed a way in, its options, odd batches and a fault. It runs that on real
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
- A script asks for the organiser's factor a moment before DiLoCo does. If it changes just then, a fresh draw fails falsely.

## Results
