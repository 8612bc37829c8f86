# Taking the GPU back

**Problem.** A volunteer could only be stopped. It then finished its step, and gave its script 30 s to end.

**The rule.** A pause is a third reason to rest, beside the hours and the cap, and is a file in the peer's folder. The trainer has 2.5 s to hand in what it has, and one more to end. Then all its processes are killed.
[The step is repaired](530-the-new-step.md) as after any death. The peer leaves in its own time, so it still hands over what only it has.

**Games.** `nvidia-smi pmon` gives each process's share of a GPU. Two samples running with a quarter or more, by one that no volunteer has started, recall the machine until two minutes after the last.
The GPU's total use would not do, as the trainer fills that. A process that `/proc` does not show is left alone: in a container that is the trainer itself, which would yield to itself for ever.

The layout of that table is from public logs. **No game and no real driver was tried**, and the quarter is a guess.

## Measured

`scripts/checks/pauses.py --volunteers 12`, once, on a loaded machine: four of twelve PyTorch volunteers paused 100 times in 327 steps. A trainer had ended after **1.5 s** in the median, and 3.1 s at most. No step aborted, or lacked a microbatch.
Again at `b0213d0a`, where a trainer saves at a pause, at a load of 13 to 52 on 32 cores: 100 pauses in 300 steps, **1.3 s** in the median and 2.7 s at most, and no step aborted or short. Its model is tiny, so saving takes no time.

## Not built

[It saves now](813-back-from-a-pause.md). At first the trainer saved nothing at a pause. It comes back from the newest checkpoint on its disk, and the results since. Where the state is large only some members have one, and the others fetch it.
In the real job, five minutes' results weigh about as much as a state.
