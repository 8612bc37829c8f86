# The ledger counts the data

The place in the data, a mixture's row and the batch's growth each worked their own way back from steps' numbers, or from today's settings. So an abort, a rewind, a new batch or a refused edition moved them apart.

From protocol 11 on, each receipt has an *intake*: the steps, the weight and the microbatches that the model has, those that were skipped, and the editions that have made a step. It needs no record of its own, so every way back that returns a receipt returns it too.

| What | Follows from |
| --- | --- |
| A pipeline's growth | The committed steps. A step that is begun ahead presumes that the one before commits, as an abort voids it anyway. |
| Its place | The microbatches that the model has, and those that were skipped |
| Its mixture's rows | The same, each delayed by the gaps before it |
| A data-parallel mixture's rows | The weight, which each schedule tells |
| The rate | The updates, as before. Lengths in tokens still need steps of the planned sizes. |

A rewind needs the intake of a step whose receipt may be gone. The leader subtracts the chronicle's figures from the last one, before its conductor sees the organiser's word.

## The options

Only the last of each table was built. [Entry 1170](1170-each-source-skips-its-own.md) has since replaced that of the second.

| Who goes by the place | |
| --- | --- |
| Everybody, through `microbatches_before` | That number is promised to be unique. |
| Any run in which a trainer asks for it | A volunteer may have an older Python package. The first stage would then read other samples than the last, with no sign. |
| **A run whose first recipes say so** | An older trainer is refused there, and an older run keeps its order. Such a run still uses an aborted step's samples up, and its rows count them. |

| Rows after skipped samples | |
| --- | --- |
| Count those as trained | A rewind brings every row forward. |
| A rewind takes the place back too | The batch that caused a spike would come again. |
| Every source skips the whole count | A source that begins late loses samples that nobody has tried. |
| Each source skips just what was tried of it | That depends on the rows over the given-up span, so an organiser could not change those after a rewind. |
| **A list of gaps, which delay the rows** | As many samples are skipped as were tried, by the row that is then in force. So after a rewind across a row, that row's given-up samples come again, to a model that has not had them. A row amid a failed step stays, or its first samples would be tried for ever. |

At first the two oldest gaps became one beyond 64. A model testing this from outside showed that this moves a past row, so that a source repeats samples. Now what is skipped beyond 256 gaps delays nothing.

Samples are tried four times, with waits of 0, 1 and 2 s that go on doubling up to half the deadline. An abort counts only if the step was computed, and not if its edition has never made a step, unless two workers refused one microbatch.

Not counted: what a data-parallel trainer had been dealt when it ended.
