# A growing batch

## The options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| The organiser runs `set --microbatches` | The plan begins at a step that nobody can name beforehand, so no schedule in tokens can be computed. |
| More rows in each microbatch | It needs no coordinator, but a large model's microbatch has one row to begin with. |
| **The count is a function of the step, in the run's settings** | Every step's place in the data follows from the settings alone. |

`controls.PipelineAt` turns the phases into the count and the surplus that orders already carried, so peers know nothing of growth. The sum before a step is right for the next step too, which a peer that works ahead needs. Placement plans for the full-grown batch, so that nobody is moved or rested for a phase.

A pipeline's phases go by the steps' numbers, and the rate by the updates. After aborts or a rewind the batch is therefore that many steps ahead of the rate. Going by updates would make a step's shape depend on the outcome of the one before, which overlap has not got.
A data-parallel run sets its global batch by the updates. Its samples are dealt, so their order needs no care.

With lengths in tokens, the rate is a function of the microbatches so far. Without growth that gives the same floats as before, as both terms of each ratio are whole numbers with one more factor, so stored recipes still match.

## The check

`scripts/checks/life/pretraining.py` trains a tiny Llama from scratch in a ring of two stages, on two Parquet sources, with Muon and steps of 2, 4 and then 8 microbatches. While it is paused, the coordinator and both volunteers are killed, and an edition changes the mixture and orders the decay.
In its first run, all 68 steps' losses in `history` were within 0.004% of one plain process's, and both held-out losses were 2.9673. That process has its own sizes and rates, but takes a microbatch's samples from the trainer's `Job`.

A data-parallel step has only about its size, so there the schedule follows the planned tokens. Three trainers with targets of 12, 24 and 48 samples, on a loaded machine, had steps of 6 to 23, 16 to 33 and 37 to 68. In all they took 756 samples, and 762 with overlap, where the plan has 732.
