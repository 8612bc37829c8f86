# A mixture of sources

A run had one source. With several, a change of weights must leave each source at the sample that it has come to.

A pipeline's trainers find a microbatch's samples from its number alone, so a source's place depends on all the earlier weights. Of the options, only the last was built.

| Option | |
| --- | --- |
| Read each source at the run's own place | It needs no history, but skips most of each source. |
| Keep the places in the saved state | Two stages need them, and a newcomer needs them before its state, to fetch ahead. |
| **The file has the history** | Each row has a count of tokens and weights. The samples follow from the file, so one plain process can repeat them. |

Within a row, each source takes its exact share of what those before it have left, rounded down. No table is needed, and one more place raises exactly one count.

An edit of the past would shift the places. So before an edition's first update, a trainer compares each source's count with that of the edition of the last update, and refuses a difference. It names the first count of tokens at which a row may begin.

A data-parallel run needs no history, as the ledger deals each source's places by themselves. A trainer picks each sample's source at random, by the row for the run's step.

As with one source, an aborted step of a pipeline uses its samples up, and a data-parallel trainer that restarts skips the rest of its deal.
