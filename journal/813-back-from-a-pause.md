# Back from a pause

**Problem.** Of a large state only two members and the custodians save a checkpoint. Any other that paused had nothing to go on from, and fetched a whole state and the results since.

**The rule.** An interrupted trainer saves its state, if its seal shows that intact. The peer writes the file, and tells nobody. Its next start finds one more of its own saves, and takes the cheapest way as always.

| Option | Why, or why not |
| --- | --- |
| Ask every trainer to be ready to save each step | Each would copy and check its weights in every step, and all would write at a stall. |
| Save as the last step's result comes | That is up to a step away, and the owner has five seconds. |
| An ordinary save | A leaver with a save of the last step has the run write a checkpoint of it, and stays for that. Hundreds of gamers would cause one in every step. |
| Freeze the process | It keeps its GPU's memory. |
| **A private save** | Only this was built. |

The hand-in now has 2 s, not 2.5, and the trainer is killed 4 s after the recall, not 1 s after its interrupt.

## Measured

Five PyTorch volunteers of a pipeline with overlap, a state of 151 MB and `--noise 0.05`, under a load of 60 to 77. Four paused in turn for 20 s, or four to six steps. Each went on from its own save, and fetched no state to do so. They had let go after 3.3 to 4.2 s. The hundred pauses of [628](628-taking-it-back.md) were not repeated.
On idle cores 1 GB takes 0.1 s to check and 1.6 s to stream. The peer syncs it after the trainer has gone.

## What is left

- **A state of over about 1.2 GB is not saved in time** if the hand-in takes its 2 s. The real job's is 1.95 GB. The stream waits for each batch's write, so it has room to be quicker. No GPU was tried.
- Results are kept since the checkpoint before last, and checkpoints are as far apart as a state is large. After longer, the results would weigh more than the state that is fetched in their place.
- A trainer that is interrupted amid an update, or amid a data-parallel average with overlap, saves nothing.
