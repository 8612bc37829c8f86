# The model that was asked for, or none

`export` and the schedule each chose a model in their own way, and fell back with a warning or none. That [deleted a sound export](bugs/rotten-bit-publishes-an-older-model.md), and [published one that was given up](bugs/given-up-model-is-published.md).
Both now call `exporter.Choose`, which asks the ledger, and `exporter.Refusal`.

## Has the run ended?

A live run is always ahead of its last checkpoint, so only an ended one's export can be short. These were weighed by reading:

- **Only `stop` ends a run.** But most runs end as their loops do.
- **No commit for some time.** That fails exports in every hitch.
- **Chosen:** a run is live if it is neither paused nor stopped, and the conductor knows of a trainer that stays. Without that evidence it has ended.

For some seconds after its last trainer is killed, a run still counts as live, and `export` only warns.

## Who tells the schedule of a rewind?

The conductor's advice has the rollbacks, but comes late at a start, and says nothing of a restore. Asking the ledger about the export's own histories covers both, at one call for each checkpoint and each publication.
Only publishing waits for an answer: a folder can be replaced, and an upload cannot.
