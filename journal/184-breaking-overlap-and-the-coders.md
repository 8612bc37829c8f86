# Trying to break overlap, the coders and resting

A review of the changes from `d910f5b7` to `18348979`, by a reader that wrote none of them. All verdicts are model-labelled.

## What broke

| Finding | How it was found | Outcome |
| --- | --- | --- |
| **A stage counted a microbatch twice.** Peers answer a census at different moments. One that reached the later stages after their answers, and was given up before the first stage's, passed for resting. | By reading, and then by a script with lagging reports and a trainer's restart. No random story showed it. | Fixed: the second census must not call it moving either. |
| **A short last chunk decoded to garbage** under `--noise`. Ten values at 5.5 bits had a squared error of up to 3e16 times their squared norm. The search for a step overshot, and kept the first that fitted. | By measuring each length at each rate. The coder's own test bounded the error by the step, whatever that was. | Fixed. The worst of 6,000 normal draws then had 1.8 times the reckoned noise. |
| **A member that was weighed down kept the pull of its claim**, so results had up to four times the bound. | `lab sim --story rogues --noise`, 10 seeds of 30 | Fixed. 91 of 91 pass. |
| **Normal values are not the hardest to code.** Uneven rows of 32 to 128 values had up to 2.6 times the reckoned noise, short runs of zeros 17 times, and rows that differ by many orders 147 times. | By measuring | Fixed: members measure the error, and the round is refined by that. |
| With overlap, a hook of the optimizer that changes a buffer had every second step aborted. | By reading, and a real run | Fixed: each step has a copy. |
| With overlap, a reload for rounding threw the work ahead away. The simulator's trainers keep theirs, so it could not show that. | By reading | Fixed. |
| Workers that closed their peers at one step in mid-run ended the script of every resting volunteer. | By reading, and a real run of six fast peers and four slow ones | Fixed: woken peers must confirm the end. |
| `--story rogues --ahead` computed nothing ahead, so the guard had never met overlap. | By its tally | Fixed. 120 of 120 seeds pass. |

Seeds that only lose time are open: [hung stages](bugs/overlap-mends-hung-stages-slowly.md), and [two other kinds](bugs/seeds-with-overlap-or-noise-fail.md).

With overlap a trainer is always amid some step. So its restart, while its peer stays up and nobody dies, aborted a step four times of four.

## What held

- **Three real swarms with overlap**, of nine PyTorch trainers in three stages and three coordinators, for 116 steps. Peers were killed or stopped for 2 to 7 s, trainers were made anew,
  the leader was stopped, and the organiser paused, set rates and rewound. One process computed each step again from the receipts and the microbatches that each member had counted.
  All 1,031 states that trainers had were within 4e-7 of it, and no stage had a microbatch twice.
- Coded results that `6bd6e28e` had stored came back with the same bytes from all three peers.
- Resting peers took over when two of each stage's three workers were killed, and when all workers left a step apart.
- Both decoders, fuzzed for 25 s each. `--story rogues --target` passed 150 of 150 seeds.
- Results that stay in memory, and a result that is decoded into the input: no fault by reading, nor in 60 seeds of `disks --heavy --target` and 59 of `archive,disks --heavy --noise`. No power was cut.

## Tests and judges that were changed

Those that only follow a new name or signature are left out.

| Change | Verdict |
| --- | --- |
| The simulator's false means lose their excuses for storms and small rounds. Both judges fail an honest peer's cut, and a gradient of the wrong base. The excuse for an unreadable result is gone. | Stricter |
| Seeds and tests that were expected to fail now must pass, with the same seeds and assertions. | Stricter. But `attrition` 5600124 passes because its story has changed, and no longer tests its open bug. |
| A peer may compute and send the next step's microbatches under a newer plan. | As strict without overlap. With it, each counted microbatch is still held against its receipt's plan. |
| The pipeline's own stories let a microbatch count again after a bar, or a trainer's restart. | As strict: only where repeats are on, which no old story has. |
| Planted bugs match new text. | The same faults are planted. |
| Mishaps in five Python files strike both makings of an update. | As strict. They still reach the other replicas' check, and `test_twice.py` has the single mishap. |
| The simulator decides on first weights by the coordinator's rule, after `states` 4 failed. | Sound. The stand-in was wrong, and no judge or seed changed. |
| Two marked cases of a first trainer that picks new tensors become one test with a computing archive. | **Narrower.** Without such an archive the fault remains, untested. It is now a limit in the threat model. |
| `test_coder.py` gives way to the tests of package `activation`. | As strict for bias, later tokens, masks, NaN and malformed input. Its largest size fell from 1e30 to 1e28, since a row beyond 2^110 now becomes NaN. **The bound on each channel's own error is gone**, as a token's channels now share one step. The bound on the weights' gradients is unchanged. |
| Both judges pass over resting peers. A receipt need not name them, and no progress is asked of them. | Looser, as the design demands. A new rule asks for three awake in a calm commit, and `TestIdlingSeeds` for some that are woken. Who rests is read from the receipt, so a woken peer that it omitted would pass. |
| Two placement tests that allowed no more than half to be idled now ask for exact counts. The `idling` story has 9 to 12 peers. | The rule itself has changed. |
| The audit accepts rates. | As strict for whole bits. |
| The lab's test that it refuses what the system lacks is retired. | The system has those features now. |
| The lab's judge spares an idled peer that did no microbatch in every pipeline, and not only in the real job. It no longer asks that it own no slice. | **Looser**: such a peer was owed each result before. The floor is now that of the workers alone, so its ratio cannot be compared with older runs that idled some. |
| The simulator does not time a step that was begun ahead, from its microbatches' end until somebody hands in. | As the documents have it, and unchanged without overlap. |
| The audit waits for no peer that says it rests, if the plan idles it. `slow_uplinks_rest` leaves one worker where its forerunner left none. | The loss of all workers is now tried in `only_sleepers_are_left`, with an archive and a pause. **Without an archive, a stage no longer outlasts the loss of all its workers**, and no trial asks it to. |
| The audit counts no repeat, and times no step by a tally that came at once for too new a state. | As strict. New rules check repeats and bases, each with a planted lie. |
| The registrar's rig admits a fetch of the state's own size. | As strict: the old tests' states have 300 bytes, so their limit is still 1 GiB. |
| Python tests of seals, sketches, saves and a paused peer hook other calls, and one adds backward passes. A malformed mask is gone with its format. | As strict. Their assertions are unchanged. |
| The commit core has a field for a bound on the noise, which the exhaustive search leaves out. | As strict for what it covered. **No search covers a refinement.** |

## Made strict again

| What was looser | Now |
| --- | --- |
| The lab spared idled peers that owned slices. | It spares none that owns in any stage or attempt, or has finished a microbatch. An earlier rest no longer excuses those either. [Three differences](../docs/lab.md) from the format's score remain. |
| The simulator read from the receipt who rests. | It goes by schedules, orders and hand-ins. `TestPlantedRestingBugs` has a receipt omit a woken peer. |
| A first trainer's new tensors had no test without an archive. | Both marked cases are back. |
| `attrition` 5600124 no longer shows its bug. | That bug keeps four marked tests, but none for this cause. The 193 seeds that were run from 5600000 on all pass. |

The simulator's first new rule took any order that ends a rest for a part in the open step, and failed 10 of 23 seeds. But a peer that is woken in mid-round may only be preparing for the next plan.
In `idling` 20 and 164 a new conductor puts a woken member of weight 0 back to rest in mid-round. That may cost an attempt and loses no work, so the judge goes by the last order.
