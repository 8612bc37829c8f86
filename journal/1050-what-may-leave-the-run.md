# What may leave the run

**Problem.** Three places decided whether a model could be exported: the archive's report for `status`, the folder's reader, and the exporter's look at the ledger. Each knew other reasons.
A model with steps on wrong weights got a warning from `export`, and was published by the schedule with no word. One that the guard had paused the run for, with a loss of 9.85 in place of 2.46, got no warning at all.

**The rule.** `checkpoint.Evidence.Doubt` is the one answer, and all three ask it with what they know. What is in doubt leaves only if the organiser names its step.

| Doubt | Ends with |
| --- | --- |
| An archive's objection | A rewind, or a mended script |
| A pause for harm or wrong weights, for all stages' steps after the last good one | A rewind, or `resume`, which is the organiser's word to keep them |
| A record that two machines have marked | Nothing: that state needs its `--step` |
| Wrong weights that only the archive's audit has found | A rewind, or `--trust-step` |
| One machine's word in production, or an audit that is due | A second computation |

A pause travels as the disputes that archives already ask for, so an archive of 0.3.0 refuses too. Without a coordinator, every harm that the folder's receipts or records tell of stands, resumed or not: at first `--offline` passed them all, as a model testing it found.

## Options

- **Keep the mark in a lone member's record**, so that its own replay pauses the run. Tried: two of the simulator's kept seeds then paused for a step that was sound. A machine whose fault lasts replays wrongly in another way, and names too early a step. So only the archive's script is believed alone.
- **Hold the schedule as soon as the guard has a suspect.** With overlap it often names honest peers, so an honest run's last export would fail. Not done. An export that is made between a fault and the pause is therefore still published. That needs a second computation of gradients.

## What it costs

After a pause for harm, `export` needs a rewind, `resume` or `--step`. Nothing in a step.
