# 367. Every wait

**Problem.** Runs stopped while `status` said `idle`. So each wait should have a bound, or be named by `status` with what ends it.
This list is from reading the code. *D* is the deadline. The waits inside a round are in [the protocol](../docs/protocol.md), and all end by 1.5 *D* + 5 s.

## With a bound

| Who waits | For | At most |
| --- | --- | --- |
| A leader | its own conducting, its writes, the planner | 3 s, 6 s, 2 minutes; then it resigns |
| A new leader | the peers' reports | 1 s, or while they are still introducing themselves |
| A stage | a rehearsal | the first hand-in |
| A stage | others to begin, beside a hasty key | 2 *D*, which doubles; its trainer is answered each *D* |
| A lagging stage | silent peers or idle trainers | [*D*, or 30 s](365-steps-that-nobody-has-begun.md), if another peer can take over |
| A pipeline | a silent worker; a census; a hand-in after the microbatches | *D*; 3 s; *D* |
| A pipeline | a microbatch to cross a boundary | 10 *D*, unless most peers are so slow |
| A pipeline | a joiner | [10 *D*](366-a-respite-for-joiners.md); `status` names it |
| Any call of a trainer | a coordinator, or a lost place | 90 s |
| A call | a step that is not next; a fetch that stands still | 5 s; 20 s |
| A peer | its enrolment; a piece of the code | 8 s; 2 minutes, for each try |
| A leaver | an heir or the archive | a minute without a request |
| The archive | a fetch that stands still | 20 s, and then it tries again |
| The launcher | past code to exit; coming code; `nvidia-smi` | 5 s; 2 minutes; 20 s |

## For evidence

`status` says `stalled`, or that the run is halted.

| What is lacking | What ends it |
| --- | --- |
| A majority of the coordinators | Starting them, or `restore` |
| Proof of a lone coordinator's disk | The trainers' word, or `--up-to-date` |
| A small stage's archive | Starting it, or `revoke` |
| A stage's state or results | Their holders, or `rollback` |
| An edition's settings, or its checkpoint | The trainers, or the command that `status` names |
| Any peer or trainer in a stage | More volunteers |

## Neither

- A stage whose trainers all [hang](bugs/a-hung-script-is-never-restarted.md) before a step looks like one that computes. `status` says `idle`, for how long, and whom it waits for. No bound can be right, as trainers may compute for any time.
- The launcher waits for the installer, and for the owner's consent, as long as they take. That holds up only its own volunteer, and [new code ends an installation](bugs/a-hung-installation-keeps-new-code-out.md).
- A joiner's `result` [waits for a seat](bugs/a-joiner-fetches-nothing-without-a-seat.md), and so for the open step.
