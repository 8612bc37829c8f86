# A recipe that a restore has lost trains the model

**Open.** WRONG

**Found by** a model testing the operator's tools from outside.

**How it shows.** Volunteers run their own scripts. The run is paused and backed up, changed with `set --recipe-from`, and restored with no step lost. The organiser then changes to a third recipe. The second one's scripts go on, and make the checkpoints and the export.

**Cause.** The restored ledger gives the edition's number out again, and a replica compares only numbers.

**A fix to try.** Note in the ledger's credence how many editions there were at the pardon, and have each report say how many its peer has seen. One that has seen more is told `lost_history`. It has no test yet.
