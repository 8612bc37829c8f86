# A stage that repairs

[The new step](530-the-new-step.md) asks a trainer for several contributions, and for passes that only a neighbour needs. This is how `Stage` does that.

## The step

`Stage.step` keeps one `pipeline` request open until the step is decided, contributes whenever it is asked, and then asks for the result. Without overlap its weights are the step's base until then. With overlap they are that step's copies, which now live until the decision, and no longer until the hand-in.
The next step's guess is made before the first contribution empties the sums. The state is verified before each contribution, and once more before the update. Only the first contribution's memory is used again, and only once the result has come.

`Work` lists what the receipt's contributions have. A trainer whose request ends early gets no receipt, even if a contribution of its own was spared.

## Who is told of a NaN

| Where it shows | The answer | Why |
| --- | --- | --- |
| In a stage's own output | `lost` | Passed on, it would be the receiver's `bad_input`. One bad sample would then fence one sender after another, and abort the step. Now a second peer tries. If the hardware was at fault that succeeds, and else all stages leave the microbatch out. |
| In the gradient that it passes back | `refused`, or `lost` for a repeat | Its sum has it too. |
| Only in its weights' gradient | The peer refuses the contribution | To look after each pass would read every gradient again. |

The marker that used to carry a lost microbatch through the other stages is gone, as the leader does that.

## Which passes are repeatable

A false "repeatable" is a wrong answer: a repairer would use the gradient of another pass's dropout masks. A false "not" only costs passes. So it takes all of these:

- No global generator of torch, numpy or Python has moved, in the pass or in the first stage's `batch`.
- The module has no generator among its attributes.
- Its first such pass has come out the same a second time. That finds a generator in a closure, or a counter.

A generator that is hidden in a closure, and that changes only a few passes, got by that. [A sketch of the output now comes back with the gradient](740-a-repeated-pass-proves-itself.md).

## Weights that change amid a step

That used to abort the step in all stages. The abort is older than [the check before each output leaves](bugs/changed-replica-dies-unchecked.md), since which nothing that changed weights have computed reaches a neighbour.
It stayed because the replica's microbatches could not be done again. They now can, so the trainer only hangs up, and loads its state. Three tests that asked for the abort are now one, which asks for no abort, nothing of that replica in the step, and the weights of one process to 5e-7.

## On real processes

`python -m differential.repairs` has three stages of two PyTorch trainers, each a process. A trainer strikes itself in a given phase: between steps, in its second forward or backward pass, before or after a contribution, before the result, or amid the update.
The faults are a kill of both peer and script, or of the script, a freeze of both or of the script until a later step has committed, a goodbye, and a NaN. A run has one fault in all seven phases.

| | Runs | Strikes | Steps | Aborted, or short of a microbatch |
| --- | --- | --- | --- | --- |
| One victim | 6 | 42 | 324 | 0 |
| Two at once, in neighbouring stages | 6 | 42 | 400 | 0 |
| The same with overlap | 6 | 42 | 461 | 0 |
| The same with overlap, `int8`, and a random factor in each pass | 6 | 42 | 433 | 0 |

In the first two, every trainer ended within 1e-5 of one plain process that was told nothing. In the others that process was told each trainer's guesses, rounding and random numbers, and checked every counted pass against its neighbours'.
A trainer that called every pass repeatable was caught at its first repair. The first check could not see that, as its passes drew numbers and did not use them.
A ring's repair is in the suite. Two machines of two trainers each were tried once, with and without overlap: none of their 28 steps aborted.

## With overlap

A repairer computes at its own guess, with the gradient that was made for the lost trainer's output. `scripts/experiments/repaired_overlap.py` (last in `9f8a26ab`) trains the examples' model in two stages of three. In every second step one trainer loses both its steps' work, just before it contributes. All runs of a length have the same count of tokens.

| Steps | Seed | Held-out loss, calm | With repairs | Cells repaired |
| --- | --- | --- | --- | --- |
| 150 | 0 | 2.513 | 2.511 | 9% |
| | 1 | 2.515 | 2.514 | 11% |
| | 2 | 2.517 | 2.519 | 12% |
| 500 | 0 | 1.926 | **1.937** | 13% |
| | 1 | 1.907 | **1.946** | 13% |

After 150 steps the loss is on a plateau, and shows nothing. After 500, repairs of an eighth of all cells cost 0.6% and 2.1%, where two calm seeds differ by 1%.
That includes having fewer replicas, as the lost trainer misses the next step too. Ordinary churn repairs far less, which was not measured.

**Not repaired:** with overlap, a trainer that has given its sum up has only the newer base, and may not take the step's cells again. If its stage has no other kind, the step aborts.
One step of these runs aborted, and only after its deadline of two minutes. Its logs were gone, but a run with more losses stalled alike: a worker that is dealt cells, and then comes with the newer base, was not told to shed them while its stage had no other taker.
It now is, so the step aborts at once. Two such runs, which had stalled at steps 18 and 188, then had no stall and one abort in 970 steps. To let the newer base serve would end that abort too, as true weights are as good as a guess.
