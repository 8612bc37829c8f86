# Checkpoints that the ledger names

**Problem.** Any volunteer could save a state, others copied it, and the conductor worked out afterwards whose bytes to believe. That is agreement on approximate
values among one to three voters, and each fix added a case: words, heirs, probes, disputes, dissents. About 220 of 501 fixed bugs had that cause, and so had 23 of the 42 that were open.

But the ledger already fixes every input to a state. So the state can be decided once, before anybody copies it, and written down. This entry has the coordinators' side.
[A peer's](131-a-peers-side.md), [the archive's](132-the-archive-as-a-custodian.md) and [the comparison](134-agreement.md) have their own.

## The invariants

1. A state is checkpoint 0 with the committed results applied in order.
2. A checkpoint is a record in the ledger, of all of a pipeline's stages at one step. A settled one is final.
3. It is written when two computations agree, the step's sketches allow it, and its files are on three disks, or on all that take them in time.
4. The conductor appoints who computes: an archive with the script, or else two keys at random.
5. A stage's only member computes twice. Others load that only once the stage has been alone for 96 steps.
6. If two disagree, nobody wins.
7. Only named bytes are served, loaded or exported.
8. The last two checkpoints and the results since are on three disks. Only a newer checkpoint permits a deletion.
9. A sketch is an alarm, and makes nothing true.
10. Only the organiser gives steps up.

## What was not chosen

| Option | Why not |
| --- | --- |
| Go on mending the census | Its branches had tripled between two releases, and the open bugs had grown from 26 to 42 |
| Updates that are exact to the bit | Stock AdamW gave four hashes on one CPU, and two hashes that differ still tie |
| The archive as the only source | Every run would need one, and stop when it does |
| Keep the attempt in the ledger | A write for each draw. A new leader instead takes up the last regular step if saves of it are there, and ten leaders in 40 steps miss no checkpoint. |
| Let the ledger thin its records by age alone | It would drop those whose files an archive keeps. The registrar hears which are held, and drops those last. |

## The design

[`registrar`](../internal/checkpoint/registrar) sees the peers' reports ten times a second. It has one attempt for each *line*: a pipeline, or a stage that is none.
In each stage it lists the *teams* that could make the file, takes the best, and waits for its verdict. An archive that computes twice, a pair, a lone member and an older
release's state are all teams, so one timer and one comparison serve them. Each has a grade, and a record is written only if it betters what the ledger has.
That one rule also replaces a lone member's first computation by its second, and that by a pair's.

Of two keys that fail together nothing shows which is to blame, so the fault is held against both, and those with the fewest are drawn first. Beside two sound replicas
a liar costs each of them a replay or two, and is then drawn last. No peer's word for its progress buys it time, as a liar could trickle for ever.

[`alarm`](../internal/checkpoint/alarm) counts a step's sketches by a plain majority. A computing archive's sketch decides if any trainer is like it. If none is, all replay,
the archive too, and the run pauses only if that recurs.

## What each rule gains by itself

Seeds 1 to 300 of the simulator's story `states`, with one rule taken out at a time. It was measured while the peers' side was still being mended, so three seeds failed with all rules in.

| Without | Seeds that pass | What else changes |
| --- | --- | --- |
| nothing | 297 | 2,117 checkpoints, 93 disagreements, and 272 runs end with their last step |
| A checkpoint of the last step when the run rests or ends | 32 | 4 runs end with their last step |
| The wait for three disks | 269 | 27 seeds break invariant 3 |
| Drawing by faults | 296 | 108 disagreements, and checkpoints stop in one seed |
| The wait of 30 s before a member computes alone | 297 | 237 files rest on one machine, against 213. One seed breaks invariant 5, and another no longer fails. |
| Trying a third key's save before halving the distance | 297 | 5,981 loads of a state, against 5,898 |
| Keeping a finishing trainer until three others go on, and not two | 297 | Nothing here. In seed 1458 a run's last step became a liar's. |
| A tie that stands until two agree | 297 | Nothing here. Its own test shows it. |

## Wrong guesses

- **A tie could end with its step.** Then whoever is left alone commits, so to cut off the sound replica lets the faulty one win. A tie is now carried on until two agree, the archive decides, or its other keys are revoked.
- **Any save with the agreed digest is a copy.** Replicas that round alike all have one, so three disks were reached at once. But only the team and the custodians are told to keep it.
- **96 steps without a better checkpoint means alone.** One of two can disagree for as long, and have its state settled when the other blinks. The lone records themselves must span 96 steps, with no dispute standing.
- **Two who stay are enough to let a trainer go.** One of the two may be the liar.
- **Any well-connected peer can be a custodian.** A joiner that stocked two checkpoints starved its own catching up. It must have been a member first.
- **An author's file can be fetched at once.** It may claim a terabyte. The checker is sent only once it has its own save, of about that size.

## Costs

- A replica whose mishap is within the sketches' tolerance was refused at once if it had been exactly the others' equal. Now it counts until it [reloads after the next checkpoint](bugs/small-mishap-passes-for-rounding.md).
- A follower no longer holds up a lone member's step. It finds a fault at the next checkpoint.
- Two members of which one always disagrees, or reports saves and never gives a verdict, make no checkpoint. Results pile up, and `status` names both, until a third comes or one is revoked.
- No stage rolls back unasked, even if all who had its steps are revoked.

One view and advice for every peer take 0.27 ms with 80 peers, 1.9 ms with 640 and 14 ms with 5,000 (`BenchmarkTick`, on a busy machine).
With two members and an archive on loopback, and a state of 0.1 MB, the end of a script waited 0.46 to 0.52 s for its checkpoint, `checkpoints` took 0.05 s, and
both trainers had followed a `rewind` after 0.45 to 0.48 s, in three tries each. Large states were not timed.

## Branches

Each `if`, loop, case, `&&` and `||` counts as one.

| | Before | After |
| --- | --- | --- |
| Package `checkpoint` itself, and `drift` | 1,026 | 63 |
| `registrar` and `alarm` | | 479 |
| The conductor's files on states, with deposits and the pursuit of joiners | 473 | 277 |
| **The coordinators' side** | **1,499** | **819** |
| All of `internal/checkpoint` | 2,045 | 1,195 |

The aim was 420 for `registrar`, `alarm` and their wiring in the conductor, and **that is missed: they have 608**. Making a checkpoint takes 244 of the registrar's 444.
The rest is custody and leaving (72), the way back and what `status` shows of it (80), and advice with the pricing of joiners (48), which the plan had taken for small.
