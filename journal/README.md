# The journal

One file for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses.
Files are numbered as they were begun, and their figures are those of the day.
The bugs have [a list of their own](bugs/README.md), and [the lists](lists) say where each promise and each known bug stands.

## The averaging

- [The design](01-the-design.md)
- [Spending the slack](02-spending-slack.md)
- [Pacing and measuring](08-pacing-and-measuring.md)
- [One estimator: throughput is the measure](58-one-estimator.md)
- [Each sender steers its own uplink](59-steering-an-uplink.md)
- [Rates for flows, or levels for links](60-rates-or-levels.md)
- [Where a short round's processor time went](88-where-the-time-went.md)
- [The fixed costs of a round](89-the-fixed-costs.md)
- [A volunteer alone](113-a-volunteer-alone.md)
- [Where the bars stand](99-where-the-bars-stand.md)
- [A line that falls, and comes back](86-a-line-that-falls-and-comes-back.md)
- [The tail of the rough story](87-a-wrong-guess-should-be-cheap.md)
- [Bytes in the way, and other last omissions](98-bytes-in-the-way.md)
- [Repair: what a death costs](17-repair.md)
- [The last flow](36-the-last-flow.md)
- [Membership closes once](47-membership-closes-once.md)
- [What must outlive a leader](55-the-round-record.md)
- [Sealing the commit core, and what storms cost](57-sealing-the-commit-core.md)
- [One forecast](61-one-forecast.md)
- [One planner in place of the rules](62-one-planner.md)
- [Any peer may own](63-any-peer-may-own.md)
- [The planner in the lab: few owners, and head starts](82-head-starts.md)
- [The planner's last failures, and two ideas that did not pay](84-the-tail-of-the-planner.md)
- [Mirrors, or sending again](48-mirrors.md)
- [The last download](49-the-last-download.md)
- [Paced from the plan, or driven by credits](31-plan-or-credits.md)
- [One flat butterfly, or linked groups](32-flat-or-linked.md)
- [All capable owners, or few](33-all-owners-or-few.md)
- [BBR or CUBIC](34-bbr-or-cubic.md)
- [Where the commit's round trips go](35-the-commits-round-trips.md)
- [Codecs](22-codecs.md)
- [The coder](73-the-coder.md)
- [Training at mixed precisions](74-training-at-mixed-precisions.md)
- [Changing precision in mid-round](75-codings-in-the-protocol.md)
- [Choosing the bits](76-choosing-the-bits.md)
- [Judging rounds with a target, and 5 GB among 64 peers](77-judging-targets.md)
- [The shortest round within a bound on the noise](154-the-shortest-round.md)
- [A coder without a rotation](155-rates.md)
- [Corrections: a second result for a third of the bytes](91-corrections.md)
- [Bits on a guess, and a joiner's last result](92-guesses-and-joiners.md)

## Measured at scale

- [The baseline](15-the-baseline.md)
- [The main job, in full](19-the-main-job.md)
- [Five gigabytes](25-five-gigabytes.md)
- [A light peer](26-a-light-peer.md)
- [Ten thousand volunteers](28-ten-thousand.md)
- [Eight stages of 1,250](80-large-stages.md)
- [Against gloo](21-against-gloo.md)

## Placement and the pipeline

- [The cost of a step](10-the-cost-of-a-step.md)
- [Searching and replanning](11-searching-and-replanning.md)
- [Inferring round trips and sites](12-inferring-round-trips.md)
- [Microbatches](13-the-pipeline.md)
- [Measuring the pipeline](14-measuring-the-pipeline.md)
- [Overlap](159-overlap.md)
- [Dealing a dead peer's microbatches again](160-dealing-again.md)
- [Placing by the forecast](78-placing-by-the-forecast.md)
- [Idling and replanning](79-idling-and-replanning.md)
- [Handing in early](93-handing-in-early.md)
- [Who may begin a round](240-who-may-begin-a-round.md)
- [Local steps against overlap, at equal tokens](272-local-steps-at-equal-tokens.md)
- [Who stays, who can be dialled, and the crowd's lost step](94-tenure-nat-and-the-crowd.md), with twenty drawn pipelines and where placement stands
- [Every stage applies a step, or none does](69-all-stages-or-none.md)
- [A pipeline from a Hugging Face model](70-hugging-face-pipelines.md)
- [Activations in eight bits, without a bias](112-unbiased-activations.md)
- [Resting peers](164-resting-peers.md)
- [One cost model, and fewer plans](165-one-cost-model.md)
- [The real job's bottlenecks](186-the-real-jobs-bottlenecks.md)
- [The real job with 640 volunteers](187-the-real-job-with-640.md)
- [Thin stages and silent seats](235-thin-stages-and-silent-seats.md)
- [How near `plan` comes](237-how-near-plan-comes.md)
- [Parcels beside a round, and a planner with nobody to move](255-parcels-beside-a-round.md)
- [The activations' coder moves into the peer](169-the-activations-coder.md)
- [A bound on an activation's error](201-a-bound-on-an-activations-error.md)
- [Several GPUs under one name, and trainers in containers](203-several-gpus.md)
- [A peer's processor time for a coded vector](202-a-peers-processor-time.md)
- [Short rounds, and the ways in](204-the-ways-in.md)
- [A look-ahead that needs no state](170-the-look-ahead.md)
- [A stage's thread only computes](171-beside-the-computing.md)
- [Why three real stages are slow](197-three-real-stages.md)
- [A stage's state](16-stage-state.md)
- [Drift: each hand-in shows its weights](42-drift.md)
- [Checking all that a state holds](51-all-that-a-state-holds.md)
- [Saving in the background](64-saving-in-the-background.md)
- [A tie that recurs, and a joiner that cannot get in](54-ties-and-joiners.md)
- [The last failing seeds of the stories with states](71-the-last-seeds.md)
- [Rounding that nobody checked, and steps that nobody could end](90-the-last-seeds-again.md)
- [The archive, and the steps that it lacks](43-the-archive.md)
- [Checkpoints that the ledger names](130-checkpoints-that-the-ledger-names.md)
- [The archive as a custodian](132-the-archive-as-a-custodian.md)
- [The last step of a run, and an archive whose disk goes bad](53-the-last-step.md)
- [Deaths near a step's end](191-deaths-near-a-steps-end.md)
- [A narrow boundary](192-a-narrow-boundary.md)
- [Each replica's own look-ahead](222-each-replicas-own-look-ahead.md)

## Coordinators

- [The ledger: etcd that does not vote with amnesia](06-the-ledger.md)
- [The founder that ran alone](23-the-lone-founder.md)
- [Failover: agree on a successor, instead of drawing lots](37-failover.md)
- [A leader that is alive and does nothing](56-a-stuck-leader.md)
- [Lost history](38-lost-history.md)
- [A ledger that rots](40-a-ledger-that-rots.md)
- [Running it for months: the roster, retiring, and what trying the guide found](29-operating.md)

## For trainers, volunteers and organisers

- [The Python client](20-the-python-client.md)
- [One recipe, and first weights that nobody has to reproduce](41-one-recipe.md)
- [On a GPU](101-on-a-gpu.md)
- [The client, measured](250-the-client-measured.md)
- [Honest trainers that were turned away](52-honest-trainers.md)
- [Other people's training loops, and samples without repeats](65-frameworks.md)
- [Overlap and local steps](66-overlap-and-local-steps.md)
- [A global batch with nobody in charge](67-a-global-batch.md)
- [Training behind the lab's links: a race against hivemind, and a Llama in 8 stages](81-training-behind-the-labs-links.md)
- [Three states on a pipeline's disks, and the Llama at 1.3B](95-three-states.md)
- [Looking ahead, and the same options in the frameworks](96-looking-ahead.md)
- [Strangers, hostile members and home routers](24-hostile-members.md)
- [Several addresses, each proved by a dial](122-several-addresses.md)
- [The switchboard: relays and direct connections behind NAT](123-the-switchboard.md)
- [Sealed relays, and addresses that change](124-sealed-relays-and-new-addresses.md)
- [Recipes of 50,000 tensors](125-large-recipes.md)
- [Absurd contributions, and steps with too little weight](44-safe-defaults.md)
- [Weighing gradients, and suspending their peers](117-weighing-gradients.md)
- [Checking owners, and a pipeline's neighbours](118-owners-and-neighbours.md)
- [The organiser's controls, and the volunteer's one line](68-the-organisers-controls.md)
- [Editions: changing a run's code and recipe](215-editions.md)
- [Who says what published code's settings are](232-published-codes-settings.md)
- [A second reading of editions and published code](228-breaking-editions.md)
- [Credit and bans for a person](216-persons.md)
- [Published code](212-published-code.md)
- [A monthly cap](213-a-monthly-cap.md)
- [Token shards](219-token-shards.md)
- [The model comes out ready](220-the-model-comes-out.md)
- [A run's life, played](221-a-runs-life.md)
- [Seeing it](30-seeing-it.md)
- [A shorter manual, and the protocol's finer rules](269-waits-repairs-and-moves.md)

## Testing

- [The emulated network](03-the-emulated-network.md)
- [Rough lines: the lab meets the lines that homes have](50-rough-lines.md)
- [The lab's runner](04-the-lab.md)
- [The lab for the real job](127-the-lab-for-the-real-job.md)
- [The judge: how a run is checked and scored](05-the-judge.md)
- [The simulator](07-the-simulator.md)
- [Where the suite's time went](110-the-suites-time.md)
- [The tests that checkpoints retired](135-retired-tests.md)
- [An exhaustive search of the commit core](46-the-search.md)
- [Simulating the pipeline and the state](27-simulating-training.md)
- [The audit: a second opinion on the judge, and on the promises](09-the-audit.md)
- [The fifth audit: takeovers, guests and whole pipelines](72-the-fifth-audit.md)
- [The sixth audit: targets, large stages, and no last resort](83-the-sixth-audit.md)
- [The seventh audit: followers, drafts, and a mend that was worse](97-the-seventh-audit.md)
- [Sparing the disks](147-sparing-the-disks.md)
- [What an archive's state rests on](146-what-an-archive-rests-on.md)
- [Checking checkpoints from outside](140-checking-checkpoints.md)
- [Checking overlap, repeats and resting peers from outside](185-checking-overlap.md)
- [Adding up an owner's means](151-adding-up-an-owners-means.md)
- [Who could have caused an alarm, and naming a wrong sign](152-framing-and-naming.md)
- [Two neighbours' words for each alarm](231-two-words-for-an-alarm.md)
- [A false mean that committed](273-a-false-mean-that-committed.md)
- [What the fixes cost](100-what-the-fixes-cost.md)
- [A peer's side of checkpoints](131-a-peers-side.md)
- [Simulating checkpoints](133-simulating-checkpoints.md)
- [Fifty thousand seeds with states](245-fifty-thousand-seeds.md)
- [Joiners, against the release](246-joiners-against-the-release.md)
- [When two computations of a state agree](134-agreement.md)
- [Each update twice](141-twice.md)
- [A step at real size](142-a-step-at-real-size.md)
- [Saves stream](196-saves-stream.md)
- [Racing real training](179-racing-real-training.md)
- [Frames on slow uplinks](174-frames-on-slow-uplinks.md)
- [The leader's memory](175-the-leaders-memory.md)
- [Four times the volunteers](206-four-times-the-volunteers.md)
- [Power cuts, with checkpoints and an archive](207-power-cuts-with-checkpoints.md)
- [Cruising on a slow line](208-cruising-on-a-slow-line.md)
- [The pacer](261-the-pacer.md)
- [A smaller conductor](236-a-smaller-conductor.md)
- [Behind a household's upload](262-behind-a-household.md)
- [The last runs at scale](263-the-last-runs-at-scale.md)
- [Trying to break overlap, the coders and resting](184-breaking-overlap-and-the-coders.md)
- [Judging the hard end, and many deaths in a round](45-judging-the-hard-end.md)
- [What the soaks found](18-what-the-soaks-found.md)
- [The long runs after the fixes](102-the-long-runs.md)
- [As a new user](39-as-a-new-user.md)
- [Checking editions](226-checking-editions.md)
- [Checking the poll, and the last audits](266-checking-the-poll.md)
- [Second readings](227-second-readings.md)
- [What checks each promise](270-what-checks-each-promise.md)
- [How the lab judges](271-how-the-lab-judges.md)

## The rules that replaced cases

- [A copy goes only once its replacement is proved](300-a-copy-goes-only-once-it-is-replaced.md)
- [A rewind in two words](305-a-rewind-in-two-words.md)
- [The model that was asked for, or none](306-the-model-that-was-asked-for.md)
- [Words that hold once](307-words-that-hold-once.md)
- [310. One function says whether a step may commit](310-one-warrant.md)
- [311. Members and disks are counted apart](311-members-and-disks.md)
- [312. A commit needs half of the voters](312-half-of-the-voters.md)
- [313. Noise that nobody measured is no evidence](313-noise-that-nobody-measured.md)
- [What is in doubt stays behind](315-what-is-in-doubt-stays-behind.md)
- [Who can sign code](316-who-can-sign-code.md)
- [A volunteer's limits hold for all that it starts](317-a-volunteers-limits.md)
- [The model that goes in, and the one that comes out](320-the-true-model.md)
- [Where new data begins](321-a-datasets-place.md)
- [Nobody wins a disagreement](325-nobody-wins.md)
- [All stages count one batch, or the step aborts](330-one-batch-for-all-stages.md)
- [A gradient counts whole, or not at all](335-a-gradient-counts-whole.md)
- [Stragglers and repairs](340-stragglers-and-repairs.md)
- [Where a stream's place is kept](341-a-streams-place.md)
- [Hearing of a batch that a scaler skips](342-overflows-on-a-guess.md)
- [What the new rules cost](345-what-the-new-rules-cost.md)
- [Second readings of the tests that the new rules changed](346-second-readings.md)
- [A second for the archive](350-a-second-for-the-archive.md)
- [One reader of Lightning's streams](355-one-reader-of-streams.md)
- [The organiser's factor and local steps](356-the-factor-and-local-steps.md)
- [An edition begins at its halt, on a settled checkpoint](360-an-edition-begins-at-its-halt.md)
- [Steps that nobody has begun](365-steps-that-nobody-has-begun.md)
- [A respite for joiners](366-a-respite-for-joiners.md)
- [Every wait](367-every-wait.md)
- [Stricter judges, and 25,536 fresh seeds](370-stricter-judges.md)
- [A differential test of the clients](375-a-differential-test.md)
- [Second readings of the tests that changed after `c5232455`](376-second-readings.md)
- [A key is held against itself](377-a-key-is-held-against-itself.md)
- [Tracing the failing seeds with states](380-evidence-at-a-runs-end.md)
- [380. Who is waited for](381-who-is-waited-for.md)
- [Readings of the tests that changed after `e8499618`](399-third-readings.md)
- [A roll call for each era](420-a-roll-call-for-each-era.md)
- [The whole audit, and 24,000 seeds](449-the-whole-audit-and-a-sweep.md)
- [The seeds that looked like losses, and 25,200 more](450-seeds-that-looked-like-losses.md)
- [A leap and its loss](460-a-leap-and-its-loss.md)
- [470. Second readings, and the audit's failures](470-second-readings.md)
- [A first run on a GPU](500-a-first-run-on-a-gpu.md)

## Five rules for the last losses and wrong answers

- [The scores of goodput](510-the-scores-of-goodput.md)
- [What a joiner pays](511-what-a-joiner-pays.md)
- [The test of the bad volunteers](512-the-bad-volunteers-test.md)
- [A run's terms](540-a-runs-terms.md)
- [The archive is a witness, and what no witness can do](541-the-archive-is-a-witness.md)
- [Sign the bytes that are sent, and forge no heartbeat](542-bytes-that-are-signed.md)
- [What five releases have stored goes on](543-five-releases-go-on.md)
- [No step and no export rests on one machine](550-two-machines.md)
- [Three things that no rule can end](551-what-no-rule-can-end.md)
- [The best checkpoints stay](552-the-best-checkpoints-stay.md)
- [The guard gets its evidence](560-the-guard-gets-its-evidence.md)
- [A scale is borne out by three](561-a-scale-is-borne-out.md)
- [What no guard can tell](562-what-no-guard-can-tell.md)
- [One core for the peer](520-one-core-for-the-peer.md)
- [A stream resumes provably, or is refused](570-a-stream-resumes-provably.md)
- [Trying an optimizer before it is the run's](571-trying-an-optimizer.md)
- [Several optimizers as one state](572-several-optimizers.md)
- [Three blind spots of the wrappers](573-what-a-wrapper-cannot-see.md)
- [A trainer says what it has](580-a-trainer-says-what-it-has.md)
- [Only checked bytes reach a trainer](581-checked-bytes.md)
- [Inputs have names](582-inputs-have-names.md)
- [Only the published code trains](583-only-the-published-code.md)
- [One coder for a target and for a bound on the noise](584-one-coder.md)
- [A safe member cannot be promised beside a bound on the noise](585-a-safe-member-and-the-noise.md)
- [Files that are no prose, and models that cannot be counted](590-files-that-are-no-prose.md)
- [Where the time goes, with 640 volunteers](591-where-the-time-goes.md)
- [The new step: one table, made of the ledger](530-the-new-step.md)
- [Searching and simulating the new step](531-searching-the-step.md)
- [What a death costs the new step](532-what-a-death-costs.md)
- [How the new step is wired in](533-wiring-the-step-in.md)
- [Who works in a step, and how much](630-who-works-and-how-much.md)
- [Trying to break the new step](600-breaking-the-step.md)
- [The storms of protocol 10](601-the-storms-of-protocol-10.md)
- [Attacking the arguments](603-attacking-the-arguments.md)
- [Reading the changed tests](604-reading-the-changed-tests.md)
- [An organiser's trial of production](605-an-organisers-trial.md)
- [Invites that last, and that stay spent](620-invites-that-last.md)
- [A user's round: hooks, rates, streams and files](602-a-users-round.md)
- [A volunteer builds only its stage](610-only-its-stage.md)
- [A trainer and the servers that it needs](611-servers-that-fail.md)
- [A current recipe, as settings](612-a-current-recipe.md)
- [A mixture of sources](613-a-mixture-of-sources.md)
- [A key for code](621-a-key-for-code.md)
- [A computer counts once](622-one-computer-counts-once.md)
- [Steps that were computed on wrong weights](623-steps-on-wrong-weights.md)
- [Witnesses give the ledger back](690-witnesses-give-back.md)
- [A stage checks its own gradient](660-a-stage-checks-its-gradient.md)
- [Activations nearer their limit](624-activations-nearer-their-limit.md)
- [Several contributions from a peer: fold them](640-folding-contributions.md)
- [Coding on all cores, outside the lock](641-coding-on-all-cores.md)
- [Judging the new step](670-judging-the-new-step.md)
- [A sandbox for published code](625-a-sandbox.md)
- [The station around the worker](650-the-station-around-the-worker.md)
- [Resizing a live run](691-resizing.md)
- [Nobody at the controls](692-nobody-at-the-controls.md)
- [Protocol levels](693-protocol-levels.md)
- [Racing to a loss](700-racing-to-a-loss.md)
- [Muon on unlike processors](701-muon-on-unlike-processors.md)
- [Short vectors](702-short-vectors.md)
- [Short vectors in a pipeline](790-short-vectors-in-a-pipeline.md)
- [A race on real lines](791-a-race-on-real-lines.md)
- [`plan` compares designs](792-plan-compares.md)
- [Attacking the answers](730-attacking-the-answers.md)
- [A repeated pass proves itself](740-a-repeated-pass-proves-itself.md)
- [The same bits, or a whole trip](905-the-same-bits-or-a-whole-trip.md)
- [A known answer](741-a-known-answer.md)
- [A precedent](906-a-precedent.md)
- [Narrower margins](907-narrower-margins.md)
- [A stage of two](908-a-stage-of-two.md)
- [What the checks cost](742-what-the-checks-cost.md)
- [Reading the replaced tests](731-reading-the-replaced-tests.md)
- [The new step with 640 volunteers](626-the-new-step-at-640.md)
- [The run's history](720-the-runs-history.md)
- [Why volunteers fail](721-why-volunteers-fail.md)
- [A growing batch](722-a-growing-batch.md)
- [A stage that repairs](661-a-stage-that-repairs.md)
- [A quick start](680-a-quick-start.md)
- [Placing for runs of microbatches](681-placing-for-runs.md)
- [One scheduler for an uplink, and grants for a downlink](682-one-scheduler.md)
- [The order of parcels, and what each neighbour is assured](770-the-order-of-parcels.md)
- [Where the links stand: the real job, plain averaging, ten drawn pipelines](771-where-the-links-stand.md)
- [Every volunteer works](780-every-volunteer-works.md)
- [Placing by the slowest stage](781-placing-by-the-slowest-stage.md)
- [The storms of the new step](710-the-storms-of-the-new-step.md)
- [A corpus that takes days](627-a-corpus-that-takes-days.md)
- [Taking the GPU back](628-taking-it-back.md)
- [One person, one voice](810-one-person-one-voice.md)
- [Credit that a volunteer can see](811-credit.md)
- [Months in an hour](800-months-in-an-hour.md)
- [Waits that end by themselves](801-waits-that-end.md)
- [The truth before joining](812-the-truth-before-joining.md)
- [Back from a pause](813-back-from-a-pause.md)
- [A cheaper lab, and why it was late](760-a-cheaper-lab.md)
- [Parcels on disk](761-parcels-on-disk.md)
- [Activations in shared memory](762-activations-in-shared-memory.md)
- [Slices do not follow the processor](763-no-slices-by-processor.md)
- [A quicker `shard`](814-a-quicker-shard.md)
- [One volunteer's fault, and no abort](750-one-fault-no-abort.md)
- [A second reading of the new rules](835-a-second-reading.md)
- [The storms of the repairs](830-the-storms-of-the-repairs.md)
- [The last storms of 0.3.0, and the table of promises](915-the-last-storms.md)
- [The README's model to its export, and the old proofs of waits](840-the-real-model-and-the-old-waits.md)
- [The real job at true size](820-the-real-job-at-true-size.md)
- [All 640 at work](821-all-640-at-work.md)
- [The last runs of 640](945-the-last-runs-of-640.md)
- [Seating all 640](946-seating-all-640.md)
- [The bars of faults, on the final code](947-the-bars-of-faults.md)
- [Work ahead that was thrown away](900-work-ahead-thrown-away.md)
- [Level disks, and the wait for an audit](970-the-last-gaps-of-a-long-run.md)
- [A large state at a pause](971-a-large-state-at-a-pause.md)
- [`shard` on sixteen cores](972-shard-on-sixteen-cores.md)
- [The old proofs, and the old programs](973-the-old-proofs-and-programs.md)
- [A manual for newcomers](920-a-manual-for-newcomers.md)
- [The figures of earlier builds](935-the-figures-of-earlier-builds.md)
- [Measuring anew: the rivals, and plain averaging](936-measuring-anew.md)
- [Cheaper checks](937-cheaper-checks.md)
- [The races on real lines](960-the-races-on-real-lines.md)
- [What the races found](961-what-the-races-found.md)
- [Why the conductor stays large](925-why-the-conductor-stays-large.md)
- [Two computers bear the weights out](1010-two-computers-bear-the-weights-out.md)
- [Tables that can be read two ways](1040-tables-that-can-be-read-two-ways.md)
- [The ledger counts the data](1041-the-ledger-counts-the-data.md)
- [A model may follow the step](1060-a-model-may-follow-the-step.md)
- [Calm weights](1061-calm-weights.md)
- [A stage's needs are one list](1020-a-stages-needs.md)
- [What must be exact travels exactly](1030-what-must-be-exact.md)
- [Two seeds of `states --production`](1070-two-production-seeds.md)
- [Where protocol 11 stands](1090-where-protocol-11-stands.md)
- [A bad evening with 640](1100-a-bad-evening-with-640.md)
- [One clock for a worker](1110-one-clock.md)
- [Each source skips what was tried of it](1170-each-source-skips-its-own.md)
- [A witness that comes after the run has gone on](1171-late-witnesses.md)
- [Calling a round off](1130-calling-a-round-off.md)
- [What a repair waits for](1131-what-a-repair-waits-for.md)
- [Timing the step at 640](1120-timing-the-step.md)
- [Cells go to whoever ends them first](1121-who-ends-first.md)
- [A third open step](1140-a-third-open-step.md)
- [A cheaper tick](1141-a-cheaper-tick.md)
- [What a third open step costs](1145-what-a-third-open-step-costs.md)
- [From a step's last hand-in to the next first pass](1150-the-end-of-a-step.md)
- [A pipeline's limit](1160-a-pipelines-limit.md)
- [Workers that leave and return](1161-absences.md)
- [Placing by links as they are measured](1162-links-as-measured.md)
- [What the real job loses, once it is well placed](1163-what-the-real-job-loses.md)
