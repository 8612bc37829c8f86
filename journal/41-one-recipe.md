# One recipe, and first weights that nobody has to reproduce

## The problem

A run checked two things: that the trained tensors had the same shapes, and that those who were there for step 1 had
the same digest of them. Everything else that makes two replicas equal was taken on trust. These are two peers on
`40b19d6` after 8 steps, with the models of `python/tests/test_recipe.py`. Every step counted both, and nothing warned.

| The second peer | Largest difference between the replicas |
| --- | --- |
| has a learning rate of 0.1, not 0.001 | 0.97 |
| freezes a bias after step 2 | 0.007 |
| has other frozen weights under the same adapters | 0.78 |
| is the same, but one expert is never used | 0, but that expert got 8 AdamW updates where one process makes none |

The one check on weights also refused sound volunteers. From one seed, `torch.randn(4096)` differs in 1,597 values, by
up to 1.8e-6, between AVX-512 and `ATEN_CPU_CAPABILITY=default`. The false assumption behind all of this was that
trainers who run the same script have the same model. So they now say what they train, and are given their weights.

## The recipe

It is one record in the ledger: for each stage the tensors, which are frozen, and the settings as named strings. The
coordinators only compare, so they know nothing of torch, and an error can name each difference. A hash would have been
smaller, but cannot say what differs.

- **One record, not one for each stage.** With a record for each, two trainers with different rates could each win a
  stage, and then nobody could be moved. So a pipeline's first trainer describes all its stages in one request.
- **A scheduler's function is sampled**, at 0 and at 21 powers of two. Its `state_dict` does not have a lambda's
  constants, so two warm-ups of different lengths would have compared equal.
- **A change in mid-run is sent as a recipe too.** Before each hand-in and each update the wrapper compares what is
  trained and the groups' settings with how the last update left them. That takes 0.65 ms for 300 tensors, and the same
  refusal then explains it.
- **A refused peer leaves the run.** The old way was to refuse the open step. The next would then wait a whole deadline
  for that peer, if half of the stage had no trainer, and a plan could still give it a stage or send a joiner to it. Leaving
  was a state that the conductor already had, and it covers all three.

**The length of the vector** is the longest stage's. We considered a conductor that starts with a provisional length, so
that links are measured before the first trainer comes. But every member and every takeover would then have had to cope
with a length that changes within a step. Instead nothing is conducted until the recipe is whole. The price is that
`wait_for` has nothing to wait for at first, so the call that gives the recipe waits in its place. We forgot that
`status` and `/readyz` also look for a conductor, so that three new coordinators called each other missing. A leader
without a recipe now shows an empty run. `--values` stays for clients that give no recipe, such as the lab's.

## The first weights

They are the stage's snapshot of step 0, and travel like any other. The question was when they become the run's.

| They become the run's | If their maker is lost before anybody has fetched them |
| --- | --- |
| when they are offered | The run is dead before its first step. A first trainer that runs out of memory is enough. |
| when the coordinators have a copy | Nothing is lost, but gigabytes go through etcd's machines in every run. |
| when three disks have them | A lone volunteer can never begin. |
| with the first hand-in, each trainer using its own until then | Nobody has a copy at just that moment, and all but one compute step 1 twice. |
| **named when offered, fixed by the first hand-in** | Another trainer's take their place. |

These were judged by argument, and only the last was built. The ledger names the first offer, so all trainers fetch the
same at once. It gives way to another if nobody has offered it for 5 s. That time only saves work: what is safe is
decided by one compare-and-swap, in which a peer *fixes* the weights before anything is computed on them. A maker that
was only asleep finds others fixed, and is told `stale`. A peer fixes them only when three members hold them, or all if
there are fewer, or after one deadline. So a peer without a trainer can cost a stage of one or two trainers one more
deadline, once. A stage whose only member is lost after that is lost, as it would be a step later: that is what the
archive is for. A pipeline may abort its first step while a stage changes its first weights.

**The organiser's file** is copied into the first coordinator's folder, and its digest, names and shapes go into the
ledger, so that a wrong model cannot become the recipe by coming first. A coordinator cuts a stage's tensors out of it
for one peer at a time, whose trainer loads them and saves step 0 as usual. So there is one way to begin, not two. We
chose this over asking the organiser to run a trainer in every stage. The settings in an export are left behind, or a
new run would silently have the old rate in place of its recipe's.

Frozen weights are part of a state, so adapters on another base get the run's base, and need no error. That makes each
saved state as large as the whole model, which is wasteful for a large base, and is not solved.

## Parameters that nobody used

The first idea was that an average of all zeros means unused. That is wrong twice. One matrix of every LoRA adapter has a
gradient of exactly zero in step 1, and one process does decay it and count the step. And a lossy codec's feedback leaves
an unused tensor not quite zero. So the vector ends with one mark for each tensor. The mark is 127 x 2^-60, which all
three codecs carry exactly, and which no bound on a norm can see. 125 zeros keep the marks out of the gradients' `int8`
blocks. There a use by less than 1/127 of the weight may round to nothing, alike on every replica.

## What the simulator found

The story `beginning` gives each trainer other first weights, strikes those who offer theirs, and has trainers refused.
Its first 347 seeds failed 31 times, although the tests with real processes passed.

- A peer that had been moved fixed its old stage's weights at once, on one disk. We had reasoned that it would be told of
  the move anyway. It is now told first.
- A peer that restarted on a full disk **deleted a sound snapshot**, because it could not sync it again. That bug was
  old. It was hidden because the judge took it that anybody could make step 0 and replay.
- The same assumption was in the product. A peer with no vouched state to fetch used to replay from step 0, get stuck,
  and only so be offered an unvouched one. It now says that it is stuck when the first weights are gone too.
- Most were the judge's own: it did not take a snapshot that was rounded differently for the stage's state.
- A lone replica that skips a step vouches for itself, and with step 0 gone nobody can undo that. The story ends there,
  as `training` does when such a replica is next counted. That is a limit, and is not mended.

Now all of 2,000 seeds pass (`swarmweave lab sim --story beginning --seeds 2000`); 158 of them end early with a replica
that nobody could outvote, and 34 with a state that the faults destroyed. The last two failures were not of this story:
a replica that rounds differently was refused after 40 steps in which nobody saved, in `training` too. The product
still does that; the judge now allows it in stories whose trainers do not save.
All four planted bugs were caught within 55 seeds. The audit's swarms `recipe` and `recipe-pipeline`
put their first trainer to sleep with the only copy, and later restart two trainers with another rate.
