# 580. A trainer says what it has

**Problem.** A hand-in could leave out its stage and its history, and the peer guessed them from what it had told *some* trainer: a known stage, a glimpsed stage, and 64 steps that it had "taught".
Three fixes each left a hole: [a first move](bugs/a-first-move-goes-unnoticed.md), [a move there and back](bugs/a-move-there-and-back-goes-unnoticed.md), and [a new process on lost weights](bugs/a-stateless-trainer-ignores-a-rollback.md).
What a peer has said is no evidence of what a trainer has heard, or loaded.

**The rule.** A request may leave out only what has one possible answer.

| Left out | Taken when | Otherwise |
| --- | --- | --- |
| `stage` | The run has one, which the schedule now says | `bad_request` |
| | This life of the peer gave out this step's microbatches, whose tasks name it | `stale` |
| | The hand-in has no weight and no history | |
| `history` | The step before was decided before any restore or forced start, so that its number names one outcome | `lost_history` |

`"history": "none"` says that values rest on no earlier average. The dossier lost two fields, whose numbers are reserved, and `onlooker` has no meaning left.

| Option | Verdict |
| --- | --- |
| Require both, always | Simplest, but it ends every documented program, also in the runs where neither can be wrong. |
| Require a history in every step of a restored run | It would also refuse the scripts that restart at the restored step, whose number is unambiguous. A trainer that hands in for step 11 on weights of step 20 is wrong in any run. |
| Doubt only the steps up to the highest lost one | Nobody knows that number, and a trainer on lost weights can skip past it. |
| The Go client remembers the last receipt of each socket | That is `taught` again. A `Client` is a value, and does not know which goroutine holds the weights. |
| The peer asks a coordinator how many stages there are | It needs no field, but a first hand-in would then wait for the ledger. |

The Python `Peer` is one trainer's, so it does know: it always names its stage, and the history of the step that it last returned. Only a process's first call in a restored run needs `history=`.

**Cost.** A program on the bare socket, or in Go, must now name its stage in a run of several plain stages, and its history once a restored run has decided a step. Both errors say so.
Two tests asserted that a taught trainer goes on. They now assert that it is refused, and goes on once it names its history.
