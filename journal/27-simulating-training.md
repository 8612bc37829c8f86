# Simulating the pipeline and the state

## The problem

[The simulator](07-the-simulator.md) knew only averaging. The pipeline had stories of its own, but with a made-up
conductor and one step, so the meeting that the fourth promise is about never came: a plan that changes under
microbatches, or under a peer that has just computed a gradient for its old stage. The state had only the soak.

## What was built

Each seed now tells a second story, `training`, from a stream of dice of its own. So the first story is as it was:
500 seeds gave the same counts to the last commit. Changing the one story was the other way, and would have dealt
every old seed anew.

The guards against mixing were in the peer's shell, which the simulator only imitates. A copy there would have tested
the copy. So they moved first: into `state/holder` (what to fetch, load or replay, and for which stage a hand-in was
made) and `Station.Steer` (which course to follow). The simulator drives those, the station and the conductor's dealer.

A story has a pipeline, a state, or both. Besides the usual faults, up to three peers join, and a pause or a lost
coordinator lies in wait for the writing or the storing of each plan that follows. The judge remembers how every
gradient was made, and at each receipt demands:

- every microbatch in it is of the receipt's plan and stage, in one member only, and was finished by the next stage;
- a weight is the number of microbatches, and the gradient comes from the stage's state after the step before;
- the files that peers have synced, and not removed themselves, still make every stage's state;
- amid mere hiccups no microbatch is lost, and after any storm two steps in a row have them all.

## What it found

No wrong answer, but one way to lose a state, and six to stall or to leave a sound peer out.

| Seed | What happened | Cure |
| --- | --- | --- |
| 17639 | **A moved peer deleted the last copies of its old stage's results.** That stage had never saved, and only a snapshot reminded a peer of a stage that it had left. | Results stay until every stage has saved past them. |
| 1820 | Steps of 57 s instead of 2. A stage that averages little never fills its links, and the station took the gauge's floor of 64 kbit/s for the truth. | A figure under 8 Mbit/s counts only if the link was full, and probes can test it. |
| 6784 | A step never ended. The dealer's patience came from such a figure. | It goes by the peer's own. |
| 9392 | Two peers never caught up. A result was lost, and the one snapshot past it had only one peer to vouch for it. | A stuck peer is offered that one. |
| 6544 | A moved peer was dropped as restarted. Its new stage had taken its old hand-in from a stale report. | With a state, a hand-in counts only in the stage that reports it. |
| 382 | A stage waited for ever for a holder that a later plan had already moved away. | It is not waited for. |
| 9377 | A peer with no microbatches was dropped as slow. Its word that its weight was 0 waited its turn in a flow of 69 bytes a second. | That word is not paced. |

The new judge was wrong twice. It did not excuse a moved peer while it fetched, as the scenario format does. And it
took a state for recoverable from a file that no receipt names.

One failure was not cured. In seed 2494, 23 s of lost messages dropped one member after another, each drop put off
giving up, and the round was undecided at 17.07 s of the 17 allowed. Later changes gave that seed another course.

## Planted bugs

`go test ./internal/lab/sim -run PlantedTraining -plant -v`

| Planted bug | Seed | Caught by |
| --- | --- | --- |
| a station takes frames of another plan or step | 136 | plans never go back or mix |
| a station follows a plan that its peer has not acknowledged | 4 | the same |
| a plan takes over a step whose microbatches have begun | 44 | the same |
| a new conductor gives a plan the step that the old one had dealt | 1226 | the same |
| microbatches are dealt while a plan for their step is being stored | 79 | the same |
| a new conductor deals the old one's numbers again | 156 | a stage counts a microbatch once |
| a microbatch that a silent peer may have is sent to another | 367 | the same |
| a repeated activation is taken twice | 24 | the same |
| a stage closes before its microbatches are done | 32 | nobody is dropped without cause |
| a moved peer's hand-in counts in its new stage | 113 | gradients come from the stage's state |
| a moved peer replays its old stage's result | 5 | the same |
| a gradient for one stage is handed in to another | 113 | the right average |
| results go before any snapshot contains them | 1023 | a stage's state is kept |
| a peer throws away its snapshots | 248 | the same |

The last two survived 4,000 seeds at first: keepers hold 64 results, and no story was that long. Now a few are, with
trainers that skip their saves.

## The soak

The soak met plan changes only by luck, and nothing said whether it had. A fault may now wait `at: plan`, for the moment
when a plan is stored and not yet in force. The pipeline's soak loses its leader there and puts a peer to sleep, and
the report counts both.

Its first run omitted two peers. Each had been cut off during the microbatches, and was back within 2 s of the first
hand-in, by when the round was over. Now a step gives such a peer until 3.5 s after that hand-in. It costs a step
with a death up to 3 s, and nothing where the averaging takes that long anyway.

## Results

Seeds 1 to 40,000, with both stories, held 4.1 million microbatches, 9,290 pauses across a change of plan and 28,394 plans
that lost their conductor. Four failed, none with a wrong answer. One was 17639, since cured. In 25954 and 29009 a sound
peer was dropped as slow after the storm; ec32de2 cured both. In 36115 the judge wanted a peer counted that had joined
0.8 s before. That was its error, corrected in 1875ec3.

In 344 stories the faults destroyed every copy of a state that some peer could reach.
The judge then asks for no progress.

Four soaks of 24 peers in 3 stages had 107 steps and 147 faults. Their 44 changes of plan met 12 paused peers and 10 lost
coordinators. No promise was broken. Three of 321 rounds omitted a peer as cut off, [since cured](18-what-the-soaks-found.md#with-a-pipeline).
Four earlier ones had omitted one so, and three that the planner had [moved twice](11-searching-and-replanning.md).

## Five more, in 100,000 seeds

None had a wrong answer. The first is in the averaging story, and the others failed on progress in training.

- 88426: an owner's downlink slowed, and a sound sender was dropped for it. By the deadline the owner's two short flows had
  arrived, each after a stall of 2 s, and they counted as its alibis. Now a flow that stood still for 1.5 s with both
  ends awake is no alibi for the rest of the step, and the owner is dropped. Averaging seeds 70,000 to 94,999 then all passed.
- 68351: both of two peers held stage 0's state, and stage 1 stayed empty for ever. The planner priced giving up a
  state's second site like losing its last copy, far above a stage that cannot work. Now it is half of that stage's price.
  The last copy still never moves.
- 67378: we guessed that a moved peer was stuck on aborted steps. It was stuck on a committed one. Both members of step 3
  had come back with old disks, and a fetcher asked only those whom the receipt names. A newcomer that had replayed the
  step held the last copy, and nobody asked it. Now a replay that gets nothing for 3 s asks the whole stage.
  That is a second chance and no promise: a peer keeps only the last result that it replayed.
- 66622 and 94725: the error was in the simulator's network. It times a frame once, at the rate of the
  moment when it begins, so a slow link outlasts its fault. In the first, 16 kB began at 15.3 s and held the link for
  38.6 s, though the sender was dead and the fault ended at 20 s. In the second, 2.6 kB began 0.2 s before the fault's end
  and held it for 17.9 s. The peer's later frames waited behind them. Now the rest of a frame goes at full speed
  once *all* faults are over, and both seeds pass with the same faults. An independent review wrote that rule: ours sped a
  frame up when its own fault ended, even if another still held.

## The last three

At `5a3ccc0`, seeds 1 to 100,000 all passed the averaging story, and three failed in training. None had a wrong answer.

- 48154 and 92801: a stage's only member came back on an old disk, and replayed the step that it had lost. Its trainer then
  asked for that step's result, and waited for ever, though the bytes were on the peer's own disk. The member kept replayed
  copies apart from its steps' results, and `Fetch` looked only among the results. A real peer would have answered
  `unavailable` after 20 s. Now `Fetch` takes either, and the file stays until both are done with it.
  The cure for 67378 had been half a cure too: a stuck replay asked the whole stage, but a stuck `result` did not. Now both do.
  92801 takes another course from 7.9 s on, as a second peer was stuck in the same way. So we also ran it with the cure
  held back until 13 s. It kept its old course until the trainer asked, and had the result 3 ms later.
- 44228: a plan moved a stage's only possible owner there while it was paused. We guessed that the step was aborted before
  the peer had the state. In truth it had caught up and handed in, 1.6 s into the round, and a latecomer is admitted
  only for 1.5 s, while a retry is cheap. So the step waited 3 s for an owner, and turned away the one that came.
  But a step without an owner has done nothing that a retry could waste, so now it admits anyone until the deadline.
  The guess named a second hole, which a larger state would have found. Such a step now also waits, until the deadline and
  not for 3 s, if a peer that could own is catching up. That costs time if the peer cannot make it, but the step is lost without it.

Each cure has a test of its own in `member` or `conductor` that fails without it. Seeds 42,000 to 49,999 then passed both
stories, and 88,000 to 95,999 the training story.

## Beyond the first 100,000

Seeds 100,001 to 112,000 had never been run. Three failed in training, as they also do without these cures. None has a wrong answer.

- 105662: a report of a peer's earlier life was repeated 4 s after its restart, and the conductor took it for another
  restart. Now it remembers how far that life's reports had come. It cannot just ignore the life: lives have no order,
  and a new conductor may hear the live one first.
- 110081: amid a minute of lost messages eight members were dropped one after another, and each drop put off giving
  up. The step was undecided at 20.02 s of the 20 allowed. That is 2494 again, and a hole in the third promise: a retry
  buys the others time, so a bad network could whittle a step down to nobody. See below.
- 109368: every peer lost power in a round, for 39 s. A conductor that hears nobody suspects itself and decides
  nothing, so the step was still open when the first came back, and the judge allowed 17 s. We could have had it abort. But it
  cannot tell this from a cut of its own, after which the round commits, and no trainer was waiting. So the judge was wrong. It
  now counts from the deadline or from the first peer's return, whichever is later. That is an independent reviewer's rule:
  ours added the dark time to the deadline, and so would have let a conductor wait all of it out again.

## Overtime

Our first cure for 110081 counted: a step was aborted at its third wave of stragglers, if they had come for a second deadline.
A review added that a quarter of the members must be lost so, as three slow peers could otherwise cost 61 their step.
With that (`d5c536d`) two of the 100,000 seeds failed in the same way, by 0.03 s each. In 32147 there were only two waves, and in 94302
one, after four retries for other reasons. We had counted the symptom of one seed, when what has no bound is the time.

So now the time is bounded. After its deadline a step has 10 s, or three times what its bytes take if that is more, for
all its stragglers together. Deaths must be repaired in any number, so each starts that anew, as does a conductor that slept or heard nobody.
At first so did orders that did not arrive, but lost messages look the same, and seed 527 failed for it.
The price is the reviewer's case again: a small step that is still dropping stragglers 10 s after its deadline is lost for all.

At `4e36392`, and again at `77f20da`, all 100,000 seeds pass both stories, and all 36 planted bugs are caught. Each change to the protocol deals some seeds a
new course, and the two full runs before this one each had a failure, so we expect that other seeds would find a few more.
