# Attacking the arguments

A loss or a wrong answer may stay only if it is proved impossible to end. A model that wrote neither the code nor the arguments read each with three questions.
Are the two histories alike to all that could be observed at a bearable cost? Are the assumptions stated? Does it cover all of the bug that it retires? This was reading, and nothing here was run.

No pair of histories broke. **Four arguments cover only a part of their bug.**

| Argument | Verdict |
| --- | --- |
| [Two bad disks](541-the-archive-is-a-witness.md#what-is-impossible) | Holds where no witness is left. [In part](#two-bad-disks). |
| A forced disk, on the same page | Holds. One word meets the same disks in both histories, and without any word a sound run would wait for ever. |
| [A gradient that one machine gets wrong](551-what-no-rule-can-end.md#a-gradient-that-one-machine-gets-wrong) | Holds for a wrong digest. [In part](#a-lone-replica) for a lone replica. |
| [A mishap within the tolerance](551-what-no-rule-can-end.md#a-mishap-within-the-tolerance) | Holds. Replicas that have been exact get no tolerance, and a fault that does not recur is caught, so only the proved case is left. |
| [A result for a member that is away](551-what-no-rule-can-end.md#a-result-for-a-member-that-is-away) | Holds for some bound. [In part](#a-member-that-is-away). |
| [Attacks that look like honest work](562-what-no-guard-can-tell.md#the-argument) | Holds where members bring their own data. [In part](#shared-data). |
| An honest leap, on the same page | Holds. The sample does have that loss and gradient, so whatever spares the leap spares times -10. |
| [A change that is undone](573-what-a-wrapper-cannot-see.md#a-change-that-is-undone-no-fix-is-possible) | Holds. Read-only pages would tell the two apart, but not on a GPU, and would stop layers that rightly write their weights. Version counters would pass the deleted test, and miss four usual ways of five. |
| [Own scripts](583-only-the-published-code.md#with-own-scripts-it-is-impossible) | Holds. Both scripts compute (*w* - 2 *y*)²/2. A script's source is observable, but honest sources differ. |
| [A safe member and the noise](585-a-safe-member-and-the-noise.md) | Holds, and the arithmetic is right. A member that has *never told* its error is not covered, as its parts could carry that. It is a drop that the receipt shows, and no wrong average. |

## Two bad disks

The second history needed a repair. In a run with states, newcomers that join after T get their state from V, whose disks would then show the later plan. So they must have it by T, and not yet be members. The page now says so.

The claim was that no protocol keeps such a receipt. The histories show only that none *always* does, as in them every witness is gone. If an archive or a peer has the receipts, a protocol could take them back.
Today the run stops, and `--force` gives those steps up. That page rejects taking them back for its cost. **That is a choice, and no impossibility.** It takes two old disks of three, or one that the organiser chose to have alone.

## A lone replica

The histories have weights "that are not those of its sketch". A replica whose wrong weights *are* sketched can be told apart, by any second replica.
Beside an archive that only stores, a production stage of one has none for up to 400 steps. Its gradients count meanwhile, and stay in the model. The page admits this, so **that much is neither fixed nor proved.**
It takes a fault that gets the same update wrong twice. A second volunteer ends it.
I first wrote that the script in the archive does too. A storm showed that no step waited for that script's sketch. One now does, until its deadline, if the script lacks only the last result. A script that is later than that still lets a wrong gradient count.

## A member that is away

Finite disks force some bound. They do not force a keeper to forget whom it owes when it restarts.
Nor do they cover a stage that mixes clients with and without a state, in which [the results can outrun the saved state](bugs/missed-commit-is-lost.md). The PyTorch wrappers always have a state, and meet neither.

## Shared data

The argument assumes that each member brings its own data. A pipeline's members do not, nor do those of published code with dealt samples. There a second machine *could* compute a sample again.
To catch every error would halve the run's work. But a flipped sign recurs in every step, so to repeat one microbatch in a hundred would convict it, for 1% of the work.

So with shared data it is proved only that a fault's **first steps** count. That it counts *until it is revoked* is a missing feature. It matters, as [a pipeline's flipped sign went unnamed for 100 steps](560-the-guard-gets-its-evidence.md#on-real-processes).
It takes a slip in a volunteer's own script, faulty hardware or a liar. Published code rules the first out.

## What has no argument

- **A machine is a key.** Two peers on one computer, or an archive on a volunteer's, pass for two disks and two computations. That needs no liar. A mark of the host in each report would end it for honest peers, but a production run could then not be tried on one computer.
- **A trial, and a run of an earlier release,** keep the bugs that production ends. What they have settled on one machine's word stays in the model after `set --production`.
- **A hostile key** can still [make many keys](bugs/one-invite-makes-many-keys.md), [choose weights with a second](bugs/few-keys-choose-the-weights.md), or [falsify a slice](bugs/a-liar-can-bias-or-stop-a-stage.md).

Every other open entry of [the bugs](bugs/README.md) was read too. Each is a stall, an abort, a refusal or a leak, but for [a new head's values](bugs/first-trainer-picks-other-new-tensors.md), which takes a liar, and whose own argument holds.
