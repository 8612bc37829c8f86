# Lost history

## The problem

[The audit](09-the-audit.md) restored a backup, restarted the peers on their old folders, and saw `catch_up` hand
trainers states of the lost steps. The replicas diverged in silence. [We had said](16-stage-state.md) that an old snapshot
is never wrong, so nothing about it need be in the ledger. That holds only while a step's number means one thing.

Results were already found by digest. But states, and a running peer's receipts and feedback, were kept by number.

## Options

Only the last was built. The others fell on paper.

| Option | |
| --- | --- |
| Refuse states that are ahead of the ledger | The new history soon passes them. |
| A restore or a forced start begins an *era*, and records each stage's last step | A forced coordinator may elect another, which commits before the era is written. A lone coordinator's old disk begins none. |
| A state names its receipt's epoch | A forced start can forget an epoch, and claim it again. |
| A state names its step's digest | Two histories can end alike, as in an aborted step. |
| **Each receipt has a hash of all its stage's results so far** | Nobody has to notice that steps were lost, or how often. |

## What was built

A *mark* is a stage, a step and that hash. Four things are checked against the ledger.

- **A file**, when the peer starts, and before it is reported or loaded. If it fails, it goes to `set-aside`.
- **A fetched state**, before it is held.
- **A running peer.** Its reports carry its latest mark of each stage, and a conductor checks them once before it hears
  the peer. So does each read of a receipt, or a new receipt could cover up a lost one. A peer that fails is *stranded*.
  That settles its receipts, results, feedback and snapshots at once, with no code to rewind each. It does not exit,
  since a service manager would bring it back under a trainer that had noticed nothing.
- **A trainer**, if it names its history. If not, only a step that the ledger has not reached can be refused.

A step pays one SHA-256 of 40 bytes, and 9 bytes in its receipt. It makes no new call: a peer remembers the marks that
its trainer needs. A restart with states, and a fetch of one, each wait for one more read of the ledger.

A peer of the first protocol version would save states without a history, which newer ones would fetch and refuse for
ever. So that version is no longer spoken.

## Results

The audit's `restore` trial passes unchanged: 22 commits and 6 loaded states after the restore, and no violation.

Two tests take real peers through a restore and a forced start. With the check of files off, both fail on the state
that was not set aside. With that of the trainer's history off, both fail on the missing error. With that of running
peers off, they hang on a peer that is never told.

## What is left

- **Peers keep two or three states, so a restore usually finds none from before it.** The run then needs a trainer's own
  checkpoint. It now says `unavailable`, where it used to give a wrong answer.
- A state older than the kept receipts cannot be checked. It cannot be replayed from either. A restarted peer sets it
  aside, which costs a peer that was away for 4,096 steps some disk. A running one is let in.
- Until a running peer reaches the new ledger, it answers from what it has.
- The simulator's ledger never goes back, and the checks are in the shells, so only those tests and the audit try them.
  [The audit](09-the-audit.md#lost-steps-again) now also keeps running peers away until their lost steps are decided again.
