# A restart deleted results that no state contained

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

**How it showed.** Trainers with a state skipped their saves, and their peers restarted. With its first schedule each deleted all but its last results, which were the only way to the model.

**Cause.** A peer took an empty `state` folder to mean that the run has no state.

**Fix.** A trainer's first word of a state leaves the synced file `state.in-use`, and a peer that finds it keeps all results until the conductor says what is safe.
Without that file, as in an older folder or on a full disk, it still keeps the results that it finds until a trainer hands in without a state.

**Test.** `TestResultsThatNoStateContainsOutliveARestart`, with the file and without.

**Cost.** Format: one empty file. A restarted peer whose trainer never returns keeps its old results. A member whose own trainer never sends a state
still keeps only the usual number: else one key's claim of a state could fill the disks of a run that has none. That part is [open](missed-commit-is-lost.md).

**Attacked** by somebody else: the proofs pass. Two runs of `394f3b0`, a pipeline and one with a target, were killed, and went on from the same folders with this version: no rollback, nothing set aside, and the same export.
