# How the lab judges

A scenario leaves room in what a fault means and how a round is scored, and figures compare only under the same choices. These are the choices of `657a0738`.
[The lab's page](../docs/lab.md) says how to run it.

## What it does, in order

1. It runs `init`, starts the coordinators, and then the peers with an invite. A peer is told its
   name and `declared_mbit`, and nothing else.
2. When every starting peer is ready under one plan, it opens round 1. All trainers hand in together, but for
   `ready_after_s`. A trainer's clock stops when the reply arrives.
3. A round ends when every stage has an outcome, and every member that runs and is not paused or cut off has its
   answer (or a deadline later). The next opens `pause_s` after that.
4. After the last round it undoes the timed faults, lets the trainers get their answers, reads every coordinator's
   ledger, stops everything, and checks the history.

A trainer dies and pauses with its peer. One that is behind holds nobody up: it joins the current round as soon as
its peer has answered the last. After a restart it asks for the result of the step that it was in, and hands in a
different gradient if that round is still the current one. A dropped one asks for the result, if its link is sound.

With `state_mb`, a trainer also has a state of that size, made from a hash of all its stage's averages. It saves when
its peer asks, loses the state when it dies, and hands in only after catching up. After
the last round it does what the last checkpoint needs. The checker works out every state
from the inputs, and reports a gradient or a load that is of another as `wrong-state`.
A soak has 6 MB of state unless `--state-mb` says otherwise.

With `microbatches`, a trainer first works on them. A forward pass takes a third of
`compute_s / compute`, and a backward pass the rest. Every activation and gradient is made from the plan, the step,
the microbatch and the boundary, and the next trainer compares each byte. The checker then demands that a member's
claimed weight is the microbatches that its trainer finished, that these are all of the receipt's plan and stage, that the next
stage finished them first, and that no other member has any of them. `steps` in the report has each step's time, its
two floors, the planner's prediction for the plan in force and for a fresh one (`fresh_s`), and the microbatches that were lost.
With `microbatches_within_s`, a step whose microbatches take longer is a `missed-deadline`.
Both predictions are on the scenario's links and computers, without its faults. A round's `idled` are the resting peers that the plan gave no
microbatches. They are not in its floor. Where some hand in early, the round is timed from the first who does not.
`sunset-60` and `slowdown-48` show the replanning.

A round that has no outcome for three deadlines, a minute and 20 pipeline floors, with no timed fault in force, ends the run.

## Rounds with a target

    swarmweave lab run scenarios/target-64.yaml --out out/target
    swarmweave lab run scenarios/stale-keep.yaml --out out/fall --target-s 5
    swarmweave lab sim --target --story averaging,training,attrition --seeds 1000

With `work.target_s`, or `--target-s`, the run is made with a target. The judge then codes every
member's input as the receipt says, with [arithmetic of its own](../internal/lab/reference), and demands the same digest and the
same bytes at every trainer. That takes about 20 ns of a core for each value of each member.

The floor stays that of float32, so the ratio shows the gain. A peer is eligible if its link could move its vector at 1 bit
a value, and the result at 4. Each round in the report also has:

| Key | |
| --- | --- |
| `bits` | By member, the mean bits a value that it sent, without the scales. |
| `result_bits` | Those of the result. |
| `error` | The squared distance of the committed average from the members' exact one, over the exact one's squared norm. |
| `run_error` | The mean of that figure for each run of values by itself, weighted by the run's length. |

The error depends on the values, so give such a run `work.values: gradients`. Runs of 100 to 100,000 values then each have
a scale e^(1.5 N), and each value is that scale times 0.3 S + T. S is normal and common to all peers, and T is Student's t
with 4 degrees of freedom, and the peer's own. Both are new in every round. The runs' lengths are even on a logarithmic scale.

## The real job

    swarmweave lab run scenarios/bad-volunteers-16.yaml --out out/bad
    swarmweave lab run scenarios/real-job-160.yaml --out out/job

A scenario with `work.microbatch_tokens` is scored as a training run: by whole steps, and without the barrier.

| Key | |
| --- | --- |
| `archive: {site: virginia, up_mbit: 100, down_mbit: 100}` | The organiser's archive, in any scenario. It stores, and runs no script. A fault names it as `who: archive`, and `site:` hits it too. Every state on its disk at the end is judged. |
| `work.microbatch_tokens` | The tokens of one microbatch. Each peer's T is then divided by the root of its microbatches over the mean of all that its stage seats, so a gradient is written only when they are over. |
| `work.activation_values` | In place of `activation_mb`: float32 values in rows of 128. They are normal, each channel of a boundary has a scale e^N and a mean N, and one row in 500 is 100 times as large. The peers code them, in about 4.2 bits forth and 2.6 back, unless `work.activation_codec` or `--activation-codec` is `float32`. Trainers measure their size for the guard. |
| `work.noise` | The most that a round's `error` and `run_error` may be. Without `target_s`, the run is made with that `--noise`. |
| `work.overlap` | A step's microbatches may run while the last step is averaged. |

Custodians and the archive keep states under `TMPDIR`, which for `real-job-160` is some tens of GB. `--state-mb` makes them smaller.

| In the report | |
| --- | --- |
| `steps[].step_s` | From the last step's end to this one's. A step ends when it is decided, and all who work in the next hold its result. It is infinite, and `spoilt` says why, if a result is wrong, an error is over its limit, or a stage counted under 80% of the microbatches. |
| `step_s`, `tokens_per_s` | The median, p99 and worst of the steps after the third, and the tokens of each one's poorest stage over their whole time, spoilt or not. |
| `steps[].activation_error`, `back_error` | The worst microbatch's mean, over its rows, of the squared error over the row's squared distance from the channels' means. The limits are 0.001 and 0.012. |

A peer rests in a step if the ledger's plan idles it, and it finishes no microbatch, is no member, and owns no slice in any stage. It then needs no result, and is not omitted.
The scenario format's own scoring differs in three ways, so **a run that idles peers cannot be compared with one scored by that**:

| The format | The lab |
| --- | --- |
| Only the real job spares such a peer. In other pipelines it hands in weight 0, and the round waits until it has the result. | Every pipeline spares it, as resting peers get no results. By the format, those rounds would omit it, and their waits be infinite. |
| There it counts in the floor, as a peer that contributes nothing. | The floor is that of the others alone. |
| A peer is eligible as soon as the plan gives it work. | After a rest it is excused like a joiner, but only until it finishes a microbatch, is a member or owns. |

### Where the time and the bytes go

Every run's report has those of these that apply to it.

| Key | |
| --- | --- |
| `steps[].time` | Seconds from the last step's end: `starting_s` until the first pass, `filling_s` until every stage has made one, `flowing_s` until the first stage's last forward pass, `draining_s` until all microbatches are over, `handing_in_s` while the lab writes the gradients, `averaging_s` until the decision, and `fetching_s` until the step's end. |
| `steps[].working`, `computing` | The share of the running peers that finished a microbatch, and the share of the step that those spent on passes. |
| `links` | For each host and direction, the `mb` that the emulator counted, and its `capacity_mb`. `activations_mb` is what the trainer counted. `own_mb` (its gradient and the result) and `owning_mb` (for its slices) follow from the receipts. `other_mb` is the rest: headers, scales, reports, relaying, mirrors, repairs and checkpoints. The table sums up entries whose names agree up to the first hyphen. |
| `joiners` | Each peer that started during the run and that some step's plan gave work: `worked_s` until it began work that counted, and `least_s`, in which its link could have fetched a state and the results that came meanwhile. |
| `archive_behind` | For each step, how many steps the files on the archive's disk fell short of it, as its round ended. Without the barrier that is at the decision, so 1 is the usual least. |
| `checkpoints` | Those that the ledger names at the end. |

### Bad volunteers

`{do: misbehave, with: scale, who: home-0}` lasts `for_s`, or to the end, and outlasts a restart. It needs `state_mb`, as the guard does.

| `with` | The peer |
| --- | --- |
| `flip`, `scale` | hands in its gradient times -1, or times -10. A flipped sign shows only with `values: gradients`. |
| `weight` | claims 50 times its weight. |
| `activations` | passes on plain noise of ten times the size, both ways. It needs `activation_values`. |
| `owner` | negates the means of its slices. It runs as `lab liar`, which is a peer whose store of chunks gives back false means. |

Such a peer is not eligible. The report's `ejected` has each peer that was put out, with the round, and `misbehaved` has the rounds in which each
had the chance to do wrong. To put out any other is a `wrong-ejection`, and a key that counts or owns afterwards is `not-kept-out`.
A false mean that commits is a `wrong-result`. An honest peer's weight that is cut is a `wrong-cut`, unless by a newcomer's bound or after a neighbour's forgery. A peer that is never caught is no violation.

## The hard end

Every round must commit or abort within 1.5 deadlines + 5 s of its first hand-in, or the judge reports `missed-hard-end`.
That includes a round that is still open when the run stops. Time without a leader does not count: the lab asks the
coordinators ten times a second which of them leads. A round's `decided_s` is that time until the first trainer has the
receipt. Its `wait_s` goes on until the last eligible peer has the average, which may be after the commit. Its `forecast_s`
is what the conductor expected: at the first hand-in, or once the last death was noticed.
In a pipeline both include the wait for the other stages' rounds, so go by the table of steps.

The scenarios `attrition-80` and `attrition-56` have as many deaths in a round as a stage of full size, and `--churn`
sets another percentage a minute. `lab soak --attrition` kills 5 to 30% of the peers in every round, and the leader in
every fourth. Six seeds in a row give three mixes of links, each in one group and in linked groups.

`scripts/checks/stragglers` holds the deadline itself to a second. It throttles or cuts 100 peers, one after another, and times each round from its first hand-in to its first reply.
With `--at-once 2` it strikes pairs, and with `--target` the run has one.

## Without the barrier

    swarmweave lab run scenarios/slow-downlinks.yaml --out out/slow

With `work.no_barrier`, or `--no-barrier`, a round opens as soon as every stage has decided the last. Each trainer hands
in `pause_s` after it has its own result, and one that was left out first fetches the averages that it missed. So a slow
downlink makes its peer late for the next step, as it would in training. The report's `pace` has `steps_per_minute` and
`contributions_per_minute`, and for each peer its own `waits_s` and the rounds in which it was `left_out`. Compare runs by
those: a round's wait and floor keep their meaning, but the floor does not know why a peer was late.

## Where the scenario format leaves room

- `skip` is the lab's own fault: the trainer silently leaves out its next update. It must then be refused, and is
  eligible again like a joiner. Refusing any other replica as diverged is a `wrong-refusal`.
- `poison` is resolved as its round opens, whatever `at` and `after_s` say. `with: norm` or `with: weight` makes the
  hand-in absurd instead of giving it a NaN; that must be left out too, so give it to half of a stage at most.
- `nat: cone`, `symmetric` or `double` (a cone behind a cone) puts a peer behind a router that rewrites its address and ports. With only `reachable: false`
  it keeps its address, and its ports change as with `symmetric`. `lab soak --nat` leaves no peer open. The floor leaves the coordinators' relay out.
- A peer with `joins_at_round: 3` is started as round 3 opens.
- A replacement for a peer lost to churn has a new name and a new address, so the dead one stays silent. It runs on the same machine.
- `percent:5` hits at least one peer. `coordinator:leader` waits up to 10 s for there to be one.
- `disk: old` on a peer that joined after round 1 is an empty disk. Coordinators get an image of the disk and [a copy of its files](bugs/a-copied-folder-passes-for-the-original.md) in turn, the image first.
- Of overlapping throttles the newest counts. A throttle or a cut outlasts its peer's restart.
- With microbatches, `ready_after_s` counts from their end. A pause or a cut that lasts into a round is measured
  from the start of the step, since it keeps the trainer from handing in.
- `at: pipeline` is the step's first microbatch. With overlap that comes before the last step has ended.
- `at: plan` is one more moment: the ledger first holds a plan for a later round. If the round ends without one, the
  fault does not fire. A soak with `--stages` has such faults, and the report's `plan_changes` counts what met a new plan.
- A fault that is due more than 10 s after the last round does not fire, and the lab says so.

## Rough lines and households

    swarmweave lab run scenarios/household-16.yaml --out out/household
    swarmweave lab run scenarios/rough-24.yaml --out out/rough
    swarmweave lab soak --rough --minutes 10 --peers 32
    swarmweave lab sim --story rough --seeds 100
    swarmweave lab calibrate

A peer entry's `line` makes its access link a real one. Every key is optional, and holds for both directions.

| Key | |
| --- | --- |
| `buffer_ms: 50` | The drop-tail queue, at the full rate, and at least 128 kB. A link with no `line` has 50 ms, and at least four packets. |
| `jitter_ms: 5` | The mean of an exponential extra delay, each way. Packets stay in order, so on a busy line they wait for each other, and the delay is three or four times that. |
| `wander: {least: 0.4, every_s: 8}` | At random times the rate is redrawn, evenly between `least` and 1 times the entry's. |
| `stall: {every_s: 30, longest_s: 1.5}` | At random times nothing moves, for an evenly drawn time. Packets queue. |
| `bursts: {every_s: 2, for_ms: 20}` | At random times every packet is lost. |
| `policer_kb: 128` | A token bucket in place of the queue. `buffer_ms` then has no effect. |
| `drift: {most_ms: 60, every_s: 15}` | This often an extra round trip is redrawn. Half is added each way. |

The draws follow from the seed and the peer's name, and both directions share them. They run from the start of the
network, so a round meets a different stretch of them in every run. The judge replays them.

`{do: compete, direction: up, congestion: cubic}` starts one of the kernel's own bulk flows through the peer's access
link. Its far end is 20 ms away in all, and it meets no shared link, cut or reroute. It stops while the peer is dead.
`{do: reroute, add_ms: 80}` adds to the round trip of all the peer's paths, and several add up.
`{do: renumber}` gives a peer a new public address without telling it. Its connections break, and an open port stays open. `lab soak --renumber` adds that to every second round.

The floor and eligibility follow the true link:

- A rough line counts at its mean rate from the first hand-in until its peer could have moved one vector. Stalls lower
  that mean. Bursts, jitter and drift do not count.
- With k competing flows a link counts at 1 / (k + 1) of its rate, for the part of the floor's own time in which they
  run. A peer that takes more than that share gets a ratio below 1, so read `household` beside it.
- A reroute adds to the floor's round trip. The floors of a whole step, in `steps`, are those of steady links.

The report's `household` has each flow's `share`: what its receiver got, over what the link could carry, in the quarter
seconds in which the peer waited for a result and full packets of its own went the same way. Rounds in which a flow met
an eligible peer are marked `contested`, and `summary.contested` sums up those from round 3 on.

`lab calibrate` checks rates, round trips and all of the above from outside, in about three minutes. The rough soak and
the rough story are among the tests, in a short form.

## Random swarms

    swarmweave lab draw --seed 1001 > random.yaml
    swarmweave lab run random.yaml --out out/random-1001

A seed gives 6 to 64 peers of up to eight kinds on two to six sites, with or without path limits, shared links, NAT and
rough lines, and no faults. The vector is sized for a floor of 3 to 20 s at the lines' usual speeds, and there are ten
rounds. Seeds 1 to 40 were kept for [one measurement after the tuning](58-one-estimator.md#forty-random-swarms). Tune on seeds from 1000 up.

With `--pipeline` a seed gives 8 to 48 peers in two to six stages, with microbatches and 1 to 3% churn a minute. Each peer's site, link,
computer and NAT are drawn independently. There are no rough lines, thin paths or shared links.

## The simulator

    swarmweave lab sim --seeds 100000
    swarmweave lab sim --seed 42 --story training -v
    go test ./internal/lab/sim -run Planted -plant -v -timeout 0
    scripts/checks/sweep     # 90,000 fresh seeds over the stories, for five hours of one core

The simulator runs the product's member, conductor, station, shelf, replica and archive, without sockets, files or clocks, through the faults that
a seed makes up. Each seed has two stories: `averaging`, and [`training`](27-simulating-training.md) with a
pipeline, states and changes of plan, which takes five times as long. It needs no privileges and runs anywhere. A seed replays exactly on the same build, and `-v` tells its story.
With `--story guests` nearly all peers are behind NAT, so stages borrow their owners and fetch through relays.
With `--story beginning` each trainer makes [other first weights](41-one-recipe.md), and some come with another recipe.
With `--story ring` the first stage [computes the loss](70-hugging-face-pipelines.md#a-tied-head), and the stages differ in length.
With `--story idling` every plan [idles](79-idling-and-replanning.md) half of the peers, by chance. A commit must name each of them that handed in work, or that its conductor last had at work in that step.
With `--story overlap` half of them [hand in early](93-handing-in-early.md). In `--story hangs` trainers hang, die or are untimed while their peers live, and in `--story exodus` 40% of the peers leave in mid-step while others join. In `--story lagging` one stage falls 30 steps behind while peers come and go. `--story hitches` pauses the run, hangs disks and bounds norms. `--story fickle` has attrition spare most of the first peers. In `--story rogues` a volunteer turns bad, and nobody else may be suspended.
With `--story dips` uplinks [fall below what the deadline needs](86-a-line-that-falls-and-comes-back.md), and come back.
With `--target` any story has a target, and with `--noise` a bound that every commit must keep. In `attrition` links then fall too, and waits are given in targets.
Run some thousands after any change to `internal/allreduce`, `pipeline` or `checkpoint`; the tests run 200 and 40.
The third command plants known bugs, and sees that each is caught. [The journal](07-the-simulator.md) says what is checked.

In every story with states, the judge works each step's state out from the receipts, and holds the run to
the ten invariants of checkpoints. Checkpoints come every 3 to 8 steps, as stories are short.
In the stories below it also wants, once the faults are over, a new checkpoint, three copies of what is needed and no files beyond that.
Then everybody leaves, and the last step must be there to export. A stall is excused only if no checkpoint is left on any disk.

| `--story` | |
| --- | --- |
| `states` | All of the following by chance, in stages of one to five, with rewinds, pauses and trainers that send no sketches. The archive computes, only stores, dies, returns or is absent. |
| `archive` | All the volunteers of a stage are wiped, and the archive's disk rots. The organiser gives lost steps up, in some storms too hastily. |
| `disks` | The same, but reads also fail, the archive starts late and restarts, and half the runs have whole stages behind NAT. |
| `lies` | One more key saves false states under the true sketch, serves false chunks, and lies in its reports. In odd seeds it never trains. |
| `ties` | One of two replicas gets every update wrong. |
| `long` | A storm of two minutes, in which old results go and rounding adds up. Half its runs have the product's interval of 16 steps. |

With `--ahead` a training story has a pipeline whose trainers take repeats, and in three seeds of four overlap.
With `--heavy` every state counts as one of 128 MiB or more.

In a storm any drop or abort may have a cause, so none is judged. The summary instead counts those that
[could have been avoided](57-sealing-the-commit-core.md#what-storms-cost), and `-v` points them out.

Every story is held to the hard end. The story `attrition` is told only when `--story` names it, as a seed takes about
2 s of a core. It has 12 to 24 peers and rounds of 6 or 10 s, in which 5 to 30% die and are replaced, most of them near
the end of the uploads. Its seeds have one group or linked ones, links with and without room for mirrors, and lost leaders.
Every round must commit and count every survivor. It also prints wait / floor, whose median is 1.25 when nobody dies.

    swarmweave lab sim --story attrition --seeds 1000

The story `gigabytes` is twelve rounds of `five-gigabytes-64` with 1% churn a minute, at its true rates and times. Each value
stands for 512, and the peers' own work takes no time. A seed needs about half an hour of a core and 5 GB.

    swarmweave lab sim --story gigabytes --seeds 4
