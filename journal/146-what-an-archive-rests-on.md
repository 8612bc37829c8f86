# What an archive's state rests on

**The problem.** An archive that runs the script goes on from a checkpoint of volunteers if it starts late, or if the results since its own are gone. It cannot audit that file.
Its later checkpoints still had the basis *archive*, which the documents call free of volunteers. `status` said nothing, and the thinning could delete the last one that really was.
It also forgot at each restart which checkpoint it trusted, so [its own mishap paused the run](bugs/an-archives-mishap-pauses-the-run.md).

**The rule.** For each stage the archive keeps a *footing* on its disk: the checkpoint of others that it trusts, the first that it took unaudited, and the last that it audited before that.
It writes that before its trainer is given the file. Each checkpoint that it computes carries the unaudited step into the ledger, and whichever archive loads that one inherits it.
Only a rewind to before that step clears it. The last checkpoint that rests on no volunteer is outside the disk budget, so that rewind stays open.

| Option | Why not |
| --- | --- |
| Pause the run, as for an objection | The organiser would have no evidence to decide on, and the same choice is open later. Every run would stop for its archive's outage. |
| Keep all results until the archive is back | An archive that is gone for good would fill every volunteer's disk. |
| Have `export` give only the last independent checkpoint | An archive that was started late would never export anything. |
| Work it out in the registrar, from the ledger alone | The ledger does not show an audit, nor a result that the archive could not get. |

**Test.** The simulator follows each state that the archive loads, and fails a record that passes for independent and is not. A planted break of that is caught.
