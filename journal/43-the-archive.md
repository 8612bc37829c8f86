# The archive, and the steps that it lacks

## The problem

A stage's weights were only on its volunteers' disks. The organiser had no copy, no way to get one but to run a trainer,
and then only a pickle of one stage's unnamed tensors. If a stage's volunteers left, every newcomer got `unavailable`
for ever. And `np.cos` in a `LambdaLR` put a numpy scalar into that pickle, which `weights_only` refused: only late
joiners load, so only they crashed.

## The state's file

A state is now one safetensors file. Weights have their names in the whole model, the optimizer's tensors are
`optimizer/WEIGHT/KEY`, and the rest is JSON in the metadata. So Go can join stages without knowing torch, and any file of
weights is a state with a new optimizer.

- The JSON keeps types. Turning numpy's scalars into floats would mend the crash, but a `float32` rate would come back
  as a double, and the joiner would round differently from then on.
- The library reads the file, and 15 lines of ours write it. Its writer promises no order, and peers must save the same
  bytes whichever version they have.
- Frozen weights are in it, or an export would be no model. **That makes each save of a LoRA run as large as its base.**
  Storing frozen tensors once is the obvious next step. Buffers are left out, as they differ between peers.

## What an archive holds

| Option | Download for each stage and step, with Adam | What a total loss costs | |
| --- | --- | --- | --- |
| The archive is a trainer | 1 vector | what it has not fetched | It needs the model's code, torch, and memory for all stages. |
| States only, each step | 3 vectors | the same, but it lags more | |
| States only, each 16 steps | 0.2 | up to 16 steps | |
| **A state each 16 steps, and every result** | 1.2 | what it has not fetched | Chosen. It is what a joiner needs anyway. |
| Commits wait for the archive | 1.2 | nothing | The organiser's one link and one disk would set the pace of all stages, and stop them. |

These figures are arithmetic; only the chosen one was built. On loopback, with three peers at 100 Mbit/s, 16 MB vectors
and 48 MB states, the median of 33 steps was 3.21 s without an archive and 3.22 s with one. It was up to date in 151 of
215 looks, and otherwise one step behind. That is one run each, on a busy machine. Nothing has been measured on the
emulated network, or with many stages behind one link.

An export must be of one step. Keepers save each step but keep only two states, so the conductor names the newest step that
every stage has vouched for, and the archive begins all its fetches together, which pins them. It also does so when the
run rests, so that the last step can be exported.

An archive is a peer whose certificate has a name that no invite can get. It reports on the usual line, but never becomes
a volunteer, so neither the planner nor a round had to learn of it.

## Steps that were committed after its copy

The archive lags, so a total loss usually destroys a committed step or two. In every run of the drill below it did.

| Option | Why not |
| --- | --- |
| Wait for ever | That is the problem again. |
| Load the older state and say nothing | A wrong model, and a survivor that returns has another. |
| Take the ledger back, as a restore does | Receipts would change, and all stages and peers would have to restart. |
| A command for the organiser | The run stands still until somebody notices, to save a step that takes a minute to redo. |
| **A receipt that rolls the stage back** | Chosen. |

The ledger only grows. The stage's next step aborts, its receipt says "the state after this step is that after step
k", and later receipts repeat that. To the model it is as if the lost steps had aborted, which one stage always could.

How long should it wait for peers that may only be away? A fixed time is too long for one step, and far too short if the
archive was off for a thousand. It is the ski-rental problem, so the stage waits as long as the lost steps could take to
redo: one deadline each. That needs no setting.

## What failed

- **A wrong model, in 1 of 1,312 simulated stories.** A sleeper woke in the instant of a rollback. Its advice had the new
  goal but, from a census 100 ms old, not yet the rollback. So it applied that receipt as a plain abort, and kept the lost
  steps. I had argued that goal and rollbacks travel together. Now the receipt itself is checked.
- **Each result took 9 s to fetch after a wipe-out**, and the audit ran out of patience. The archive was asked first, but the
  dead members of the receipt were asked too, and each held its chunks for 1.5 s, again and again. Beside an archive only
  the living are asked now. That trial went from over 60 s to 8.
- **The same wait came back for results that no archive has** (`archive` 1508). An old result took 5 s to fetch, as dead members
  were asked first, and its peer missed a deadline of 4 s. Every fetch now begins with the members that the stage still hears.
- **A run stuck for good, in 1 of 2,000.** The stage rolled back to a step that one trainer had, in memory alone. Nobody could dial
  it, so it could not commit, and only a commit asks for a save. Now a stuck trainer makes the current ones save.
- **Stuck trainers were given states that nobody vouched for**, as the only way on. After a wipe-out that was now and then
  the state of a replica that had skipped a step. With an archive a rollback is a way on, so they no longer are.
- **The archive made a passing error permanent.** After a takeover, the first peer to report seemed alone in its stage,
  and so vouched for itself.
- **An abort blamed a deadline that had not passed** (`archive` 22103). One peer was out as too slow when all the others died.
  Before the deadline, the receipt now says only that every peer was dropped.
- At first an archive with no state allowed no rollback, and 139 of 2,000 stories ended with a state destroyed. Now none does,
  and the judge no longer excuses it.
- Two errors were the tests'. The audit's `fewest_dropped` knows only runs of one stage, so the pipeline's trial uses
  `calm_loses_no_microbatch`, and the swarm of one stage runs that trial too. And the simulator's judge blamed the archive for
  a stage's only member that skips a step, which nothing can detect.

## What was measured

`scripts/checks/archive_drill.py` trains a Llama of three stages on six volunteers, kills them all in mid-run, and deletes their
folders. Six new ones, with another seed, train on to step 60. With `--ahead` the archive is stopped three steps early.
The deadline is 10 s. The times are from a busy machine, and include starting the trainers.

| | Lost after step | Back to | Next commit after | The swarm's loss | The export's, in `transformers` | One process, by the receipts | A new run from the export |
| --- | --- | --- | --- | --- | --- | --- | --- |
| | 29 | 27 | 59 s | 3.0540669 | 3.0540669 | 3.0540612 | not tried |
| | 29 | 27 | 45 s | 3.0540648 | 3.0540648 | 3.0540612 | 3.0540648 |
| `--ahead` | 32 | 27 | 74 s | 3.0757709 | 3.0757709 | 3.0757706 | 3.0757709 |

`swarmweave lab sim --story archive --seeds 2000` passes, with 805 rollbacks in 52,986 commits. Of those stories 158 end
early, as a replica that skipped a step had nobody to outvote it. The simulator caught all seven bugs that were planted.
`scripts/checks/audit/run archive archive-int8` held with the seeds 1, 2 and 3, after the first run had found the slow fetch.
A restore was tried once, by hand: the archive exited, set its lost state aside when it was started again, and gave a
newcomer the backup's step.

## What is left

- The archive checks its files when it starts, serves or exports them, but does not scrub them in between.
  ([It does now](53-the-last-step.md).)
- A peer whose trainer has died still reports that trainer's step. If it alone is that far, and has lost the files too,
  no rollback comes until it or its trainer restarts.
- Dead peers keep their seats for 30 s, which is most of the time that a recovery takes.
- An archive that was off for longer than receipts are kept sets its states aside when it starts. Export them first.
