# A user's round: hooks, rates, streams and files

A tester who wrote none of [570](570-a-stream-resumes-provably.md) to [590](590-files-that-are-no-prose.md) used them, and mended what was left.

## What a hook carries

A hook could keep a moment or a count where no state saves it. A tensor that it changed in place was put back between [the two makings](141-twice.md), so they agreed, and a restart split the replicas unseen.
A variable that it rebound made them differ, which was borne after three reloads: the hook then acted twice in each step.

**The rule:** an update must be the one that a restarted replica would make. Whenever hooks have changed both the update and anything outside the state, it is made once more without what they carry. If that differs, twice over, the trainer stops and names the cure. The step stays committed, and the mended script replays it.

| Option | Verdict |
| --- | --- |
| Rehearse hooks at the wrapping | They would log false gradients, and a count that matters at step 5,000 would pass. |
| Refuse any hook that changes a variable | That ends logs, moving averages and scratch space. |
| Follow the flow of values between tensors | It misses `.item()` and every count, and refuses scratch space. |
| Copy all that a hook can reach | From a module that is the whole framework, with other threads at work in it. |
| Bear the first few such updates, as mishaps | Seven fault tests could have stayed as they were, but a restart among those updates would split the replicas. |
| **Follow the names in the hook's code, and note what changes** | Chosen. A variable gets its first value back, and a tensor zeros. |

All of eleven carrying hooks are refused. Four sound ones give one process's weights to the bit. A hook that only watches costs two walks of what it names, and one that changes the update and keeps a log costs a third making.

An iterator cannot be wound back, but for `itertools.count`. A hook that has one is refused once the makings have differed three times, before any such update stands.

**Not seen** is an iterator's or a queue's value that both makings get alike, and anything in a global hook of torch's. The fault tests now plant their mishaps so. A real hook of that kind is left to the sketches and the second computation, which those tests show to find it.
A moment shows in the second update, so the first step's checkpoint may lack it. It lacks it for every replica.

## A rate that a step sets

[The rehearsal](571-trying-an-optimizer.md) passed pytorch-optimizer's `ASGD`, whose rate is a difference of weights' norms over one of gradients' norms. Its gradients all had one size, so that rule never came into play.
Their size now varies fourfold. **Wrong guess:** that this would do. The gap between two processors' rates opens and closes, and was shut at step 32. So such a rate is compared in every step.
Over 128 steps that declined 9 of 12 small models, and over 1,024 all of 24. Large tensors get the shorter run. Of the package's other classes, none changed its verdict at 128 steps.
The new gradients declined transformers' `Adafactor` in bfloat16, whose float32 `RMS` differed by a sixtieth of the last bit that had been changed. What differs by less than that bit now passes.

## A checkpoint ahead of a rewind

A folder with no marks took a stream's place from a framework's checkpoint, though the run had been rewound behind it. A checkpoint now has the run's steps beside the place, and such a start is refused.
To store all marks in it would need no refusal, but grows with the run. A run at its first step is exempt, as it may have begun from another's export.

## Files and tokens

Of 36 odd files, these still passed for prose: a table whose rows were too long to have three in its first 64 KB, one with bars, JSON lines after a cut or a comment, HTML after a comment, and a pointer that was compressed.
With t5-small and XLM-R, a full-width `</s>` is normalised and became the control token. Tokens are now judged by what came out, whatever the text spelled. SmolLM2, GPT-2 and BERT were right.

## What held

- The released guide's raw requests, its pseudocode for pipelines and states, and `"onlooker"` work unchanged. An unnamed stage and an `output` on a disk are refused at the first hand-in, with the cure. Go's `Onlooker` had been dropped, which gained nobody anything, so it is back, and keeps a watcher from handing in.
- A script with no `loss` ends when a third peer joins, which may be late in a trial. With overlap and with local steps, each over Muon and AdamW, the mended script went on from the last step. To spare the first two trainers would let one of them ruin a larger run.
- 50 interrupts of `Peer.average` gave no wrong `counted`, and skipped no step.
- `plan --model` was within 4% for every family that it accepts, but two that have a large tower for images or sound, which it leaves out.
