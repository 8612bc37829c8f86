# A shorter manual, and the protocol's finer rules

The manual had grown to 53,000 words, as each fix added its case to a page. Users could not find what they had to do among what the conductor does.
It now has only what a reader can act on or rely on. Guides say what to type, and references have the promises, limits and formats.

The rules below tune a round's time, and only one who changes the conductor needs them. They are those of `657a0738`. [The protocol](../docs/protocol.md) has the outline.

## Who counts

A round has two questions: who counts, and who has the result yet. Trouble with the second never changes the first.
The conductor passes on evidence: hand-ins, what owners and mirrors lack, who is silent, and findings against a peer.
Beyond that it only proposes: drops, admissions, and time beyond the deadline. From the evidence, package `commit` keeps
each member in one of five states, and refuses whatever would break a promise. A contribution that is revoked, invalid or
diverged is dropped in any state.

| State | Means | It is dropped if |
| --- | --- | --- |
| expected | It has not handed in. | it is gone, or its deadline passes |
| uploading | Some owner lacks its parts. | it is gone, or cannot send them by its deadline, unless its weight is 0 |
| delivered | The owners have all its parts, but some are on one machine only. | |
| safe | All its parts, or the results made from them, are on two machines. | |
| dropped | It is not in the average. | |

While its sender lives, a part is on two machines. For the rest, chunks have a *mirror*: a second owner that gets copies
of their parts, and takes the chunks over if the first fails. An owner with a mirror always copies its own parts. With the room that
its links have left, it copies those of the dead, and of whomever else the planner finds it worth while.

When all are safe, the membership is fixed, and once the ledger holds it, it is *closed*. Results that streamed before then were a bet, which is lost only if somebody
is dropped. So a round takes at most the slowest upload, 3 s to notice a death, and the slowest download, unless an owner
and the copies of its parts are lost together. Whatever happens, it is decided by its *hard end*: 1.5 deadlines + 5 s
after the first hand-in. Time without a leader does not count.

While the bytes move, the leader writes a *round record* to the ledger, twice a second and once for all stages. It has
each open round's elapsed time, the sketches that it has been shown, and its membership and hand-ins once they are fixed or a member has died. So the hard end,
the votes and the close outlive a leader, and no peer is asked about them. A commit never waits for the record, and the receipt replaces it.

## Every wait, and its bound

Times on a round's clock run from any seat's first hand-in, without the time in which there is no leader, or one that stands still for over 3 s. *D* is the deadline.

| What waits | For | At most |
| --- | --- | --- |
| A round | a hand-in, or a member's own upload | *D* |
| | a member to say how far it has come, after a new or absent leader | 2 s; past *D*, only until it answers without a hand-in |
| | parts that an owner has held up, or that must go again | while their sender keeps the pace that *D* asks for, and until the *last call*: the hard end less *D*/8, or 1 s |
| | an owner that holds most members' parts or results up, while the other owners do not | 2 s, from *D*/2 on; in any case until those members are due |
| | an owner that holds any parts up, if its downlink has fallen or *D* has passed | the same, if others could have them sooner |
| | a way around a cut | one move of slices. For a cut that is found after that and after *D*, the fewest peers go. |
| | a silent peer | 3 s, or 8 s if other peers hear it, or if its line has fallen and its hand-in will be a weight of 0 |
| | an appeal, or a peer that is presumed gone | 5.5 s, or while its link speeds up; never past the time at which it was due |
| | more of its stage, any weight at all, a vote that ends a tie, or an owner that is on its way | *D* |
| | a download, once three hold the result | while it keeps that pace; *D* + 0.5 s, unless slices have moved or the round was retried after *D*/2 and its link has not fallen; then *D* + 1.5 s, if three have it on disk |
| | a download that the commit needs | the same, but until the last call if the only owner's uplink is the cause |
| | a third member's copy, if it tells of no progress for 3 s, or has run a round into its hard end within 64 steps | *D*, and 2 s from when the other two had theirs |
| | a keeper's disk, beside one that is done | *D*, and 2 s or *D*/8 from when it had the result; after one such round, only the latter |
| | a second machine for a lone member's result | as for a download, and then as for a keeper's disk |
| | an archive's copy of the result, if there are one or two members | *D*, or 1 s from when it was offered; for one member, the last call. Not at all if it is silent, stuck, cannot write, or has done nothing since an earlier step waited. For one member it is not stuck until it has written no chunk of any file for 3 s |
| | a guest's norms | 2 s |
| | anything at all | the hard end, 1.5 *D* + 5 s |
| A new leader | a stage's peers to say what they were doing | 1 s, or 0.5 ms a peer while they still do |
| A pipeline's step | its microbatches | the dealer's patience |
| | a trainer's sketch to reach the ledger, before its first task | the same |
| | a stage in which nobody hands in | *D* from the end of that stage's microbatches. A hand-in within that time starts the round's clock as usual. |
| | the other stages' rounds | their hard ends: *D* and a hard end after the first stage's microbatches are over. A round that is withdrawn goes on in the time that it had left. A new leader ends the microbatches anew. |
| A plan | the step that is under way | that step's end. A stage in which nobody can train aborts its steps to get there. |
| A trainer's fetch of a result | a holder | 20 s without a chunk; it is then told `unavailable` |

A step waits without end only while the run is paused, while no trainer has begun it, while the coordinators have no majority, or while nobody has a way to its stage's state.

## The forecast and the planner

Package [`forecast`](../internal/allreduce/forecast) says, from the links, the slices and the progress so far, when each
member's parts arrive, when they are safe, and when its result is whole. It also gives the *risk*: the delay to expect from
deaths, at the rate at which the stage has lately seen them. Each receipt has `forecast_s` beside `elapsed_s`.

Package [`planner`](../internal/allreduce/planner) makes up a few candidates, and takes the one whose end and risk add up to
the least. A round under way changes only to gain a tenth of the time left and half a second, and only on links whose limits are known.

| Question | Candidates |
| --- | --- |
| Who owns what? | Linked groups with their own owners, or one butterfly over the strongest |
| An owner is lost. | Its mirrors inherit, or its chunks are dealt to whoever has room |
| An owner is slow. | Keep, or give away what it cannot finish by one of several earlier times |
| What is mirrored? | Nothing, the owners' own parts, those of the slow as well, or everybody's |
| A peer has been silent for a second. | Wait for the verdict, or repair now |
| Two peers are cut from each other. | Work around the cut, or go on without the fewest |
| A peer is late in coming. | Let it in or not. A newcomer counts from its first hand-in that can still arrive. |

A member is *due* at the deadline, plus the time for whatever others have made it wait for or send again. It loses that time
if it proves too slow by itself, or its link has fallen below what the deadline needs. It is never due so late that the round could not commit without it before the hard end.

## Targets

With `swarmweave init --target 3m`, each member sends as finely as its uplink allows in that time, and one result goes to all.
The coding has no state, so any chunk can be coded at any precision on demand: 1 to 8 bits a value, or 32 for no loss.

### Choosing the bits

Before each round, package [`precision`](../internal/allreduce/precision) chooses from the estimates. It aims at 90% of the
target, which counts from the last hand-in, and at up to 10% less if the last round overran its forecast.

- **A member** sends no more than its uplink carries in that time, beside the acknowledgements of its download. A fraction of
  a bit is spent on the first chunks. A member stops short of that when its noise is negligible beside that of the slow ones.
- **The result** takes no more than half of that time on any member's downlink, nor a third of a step on that of a peer that is
  catching up. Nor does it take longer for the members to serve to one that has missed it. It gives up bits if the round,
  with the delay to expect from deaths, would otherwise miss the target. But it has at least 4 bits. While a joiner has that room no step waits for it, until it lacks only the last result.
- If the forecast says that the owners could not carry all that, everybody gives up a bit, starting where it adds least noise.
- **A guess** about a link is believed as far as most links have proven, or as being wrong could cost half the deadline. So before
  anything is measured, all send at the coarsest. Nothing is sent without loss on the strength of a guess.
- **A lone member's** parts cross no link, so no link limits their bits. It loses nothing at all unless an archive or another peer fetches its result.

*Noise* is the squared error that the codings add, over the squared norm of an average of independent gradients. So 3% does about
as much harm as a batch that is 3% smaller. If no precision meets the target, all send at the coarsest, and `status` names the least target that would do.

### In mid-round

| What | Then |
| --- | --- |
| An uplink falls for more than a sixteenth of the time left, or parts are still coming slowly when the target has passed. | The member sends the rest as finely as will be in time, down to 1 bit. It is dropped only if that misses its deadline. |
| A newcomer's uplink proves faster than was guessed, or one recovers. | The member sends the rest more finely, if that cuts the average's noise by a twentieth. |
| A downlink falls. | If a new result of fewer bits would be whole sooner than the rest of this one, a new attempt makes it. |
| Too few can download the result for a commit. | It is made anew in 4 bits, even after the close. Only if that fails too is anybody dropped. |
| A member dies before its parts have arrived, or one is let in. | The second result travels as corrections, or in fewer bits if that is needed and quicker. |

Codings are in the schedule, and one rule keeps the average right: **all that a member holds is coded as its schedule says.**
Each frame names its coding: a part its bits, and a mean or a result a hash of all the bits that went into that chunk. A member takes no
other, and forgets the chunks that a new schedule codes otherwise. So a new coding costs only the chunks that it changes, and resends and
copies repeat it. The tag of a whole result covers all codings. Package `commit` refuses to change any once the membership is fixed,
and the round record carries them to the next leader.

A part is coded as it leaves, and a result is decoded as it arrives. If a vector takes long to inspect, its parts start to leave
meanwhile. The conductor hears of the hand-in only once it has passed, and never commits one that it has not heard of.

### A bound on the noise

With `swarmweave init --noise 0.05` in place of a target, each round is as short as that much noise allows. Vectors travel at rates.
A member's noise counts by the square of its weight times its norm, so a light member may send under a bit a value while a heavy one sends five.
The result has whatever rate is best, mostly 2.6 to 3.1 bits.

The conductor finds the least time in which the members' links and the owners can move some rates within 90% of the bound, and takes those with the fewest bytes.
It goes by what the links can carry, whatever microbatches are on them, and by the last step's weights.

| What | Then |
| --- | --- |
| A hand-in, a death or a lowered weight takes the noise over 97% of the bound. | The result or some parts are sent again more finely, whichever is quickest. Nothing commits until then. |
| A link falls so far that other rates would save 40% of the time left. | Those are sent, within the same bound. A member that is still late is dropped. |

Rates are first chosen for independent vectors of normal values. Before a commit, the conductor holds the codings' real errors against the real average's squared norm.
If they are over the bound, as with narrow rows or vectors that cancel each other out, the round is made anew as finely as it takes.
Where 7 bits will not do, it loses nothing, at 32 bits a value. That can take several attempts, and the deadline still holds. Later steps begin so, and go back by degrees.

| What | How it is known |
| --- | --- |
| The result's error | Measured from its steps, by the members that hold it. The median counts. |
| A part's error | Measured from its steps, by its sender. |
| The average's squared norm | The result's, as measured, less those errors. |
| The error of a part whose sender does not hold the result, as it is late or gone, or has coded only some of it since a restart | Estimated: it is taken to be as hard to code as the result or as most other parts, whichever is more. |
| The error of the groups' means, in a stage with several | Estimated: they are taken to be as hard to code as the result. |

Nobody has the exact average to compare with. The steps give the error's mean and variance over the dithers, and *measured* is that mean plus five standard deviations.
So a vector of under about 10,000 values, or one whose error lies in so few, is coded more finely.
The bound is for the whole vector, and not for each row. Each member is believed about its own part.

### Corrections

One member more or less changes few of a quantized result's codes. So each peer keeps up to two results of earlier attempts as *drafts*,
and tells its owners which chunks they have. If the sender has the same draft, it sends only the bits in which the new chunk differs: for 64
members and 4 bits, a tenth to a half of the chunk. The receiver restores the chunk and checks it as if it had come whole, or else
asks for it whole. So corrections change neither the result nor the receipt. A result without loss has none.

## Addresses and detours

An address is one string, which only package `link` reads: the ways that a coordinator has proved by a dial, and under its seal. A peer tries them 0.3 s apart, and keeps the first that works.
If none does, and none has for a minute, it asks a coordinator's *switchboard*. That rings the other peer, which dials in too, and passes their bytes on.

A peer that nothing can dial reports a *detour*: `meet` if a trial with a coordinator shows that its router allows TCP's simultaneous open, or else `relay`.
The conductor gives it that as its address, and so lets it own, in these cases:

| Detour | When |
| --- | --- |
| `meet` | If no peer that can be dialled could own, or the relay would have room to spare for the peers that cannot meet |
| `relay` | If no other peer could own. Then eight get it, and two more for each stage. |

## Guests

Owning needs a link, not a model. A stage that would gain from more owners, or has none, borrows *guests* from the other
stages, before its round or in the middle of it. A guest follows that stage's schedules beside its own, and is bound by
their plan. It is no member: it has no hand-in and no weights there, keeps no result, and never counts among the three disks.
The receipt names it under `guests`. If it is revoked, its ranges move and the members reduce again.

Two peers behind NAT fetch results and states from each other through an owner, which passes the chunks on and keeps none.
If a holder is not in the fetcher's schedule, because either has been moved, the fetcher's reports *seek* it, and the conductor's
orders name its address or its relay. A holder that has neither is told to dial the fetcher, or the fetcher's relay.

A slow holder with several fetchers sends each chunk once, and refers the others to the peer that got it. What that one does not give within 1.5 s is asked of the holder again.
On a downlink that unwanted chunks have clogged, [a fetch asks for less and waits longer](bugs/a-joiner-on-a-trickle-misses-its-told-deadline.md).

## Attendants

A seat that is dropped for its trainer's sake still has a sound peer. Where the members will not do, that peer *attends*: it is in no average, but is sent the result.

- If no member and no guest can own, it owns. The receipt lists it as dropped and as a reserve, and has its slices.
- If the step has one member, up to two attend, whose trainers are late or whose uplinks are slow. They report the result's digest and norm, and put it on disk, and the commit waits for one of them
  as it does for a member's download and sync. The ledger's receipt says which have it, so that others can fetch it there. If the result reaches none, a run with a bound on norms aborts the step, for as long as a replica that is only late or cut off has handed in within 8 steps.

## Moves

As a rule, a plan begins at one step in all stages, beyond the foremost. Without microbatches, stages can drift apart, so a plan moves no peer
between stages that are more than 20 steps apart. A peer whose new stage falls so far behind before it gets there is placed anew.

A newcomer is put in a stage that is so far behind only if that is short: it has fewer than three peers, or than half of the mean. The plan's seats then
begin sooner in that stage, at the first step that it has not begun (`stage_first_steps` in `/plans`). So nobody waits, no step is skipped, and the
stage's receipts name that plan. Its controls still begin at the common step. No plan begins sooner for a peer that any step to come has in another stage.

If no newcomer comes, a lagging stage is sent peers of any step in two cases: none of its own works with any weight, or one alone has its state and there has been no archive for 5 minutes.
It then aborts its steps up to that plan, but never while it waits for a trainer that names no state.
Until a peer has finished its steps in its old stage, it owns nothing in the new one, which waits for it only if it is in the last of them.
If over 20 are left, and another trainer stays there, it moves after the present one.

The conductor looks at the plan whenever a peer goes, and every 30 s. Until a sixteenth of the peers have come or gone, a death gets no new plan for 10 minutes,
and newcomers are seated in batches, two thirds of a step apart and at most 30 s, or without microbatches 4 s while steps end. Peers move only to mend an unsafe stage, or if that
gains 3% of a step beyond the cost of their fetches. Waking resting peers must pay for their fetches too. A slowdown counts once it has lasted 30 to 60 s.
Among over 32 members with states but no microbatches, a joiner that came too lately to be waited for *listens* to its first step: it attends, and so begins the next on time.
A silent peer keeps its seat for at least 30 s. Without microbatches, a stage in which all have been silent for 10 s is given others before then, unless its trainers name no state.

A pipeline's plan may also **idle** the peers with the slowest links, however many, if those cost a step more than their computers bring. Such a peer *rests*.
It keeps its seat, but is no member, gets no microbatches and no results, and is named in no receipt. It may relay, and own as a guest. The three best connected holders
of a stage's state rest only once better ones have it.

| A resting peer that | |
| --- | --- |
| has just joined | fetches the state while its uplink is probed, for up to 12 s. It stays idled only if that fills its link. While any peer is idled, every newcomer begins so. |
| has been measured | *sleeps*. It fetches nothing, keeps no connection to other peers, serves the files that it has, and gets one schedule a step. Its trainer waits in `catch_up`. Its uplink is probed after a minute, and at last every 30 minutes. |
| a new plan has at work in its stage | wakes as soon as that plan is stored, and catches up as a joiner does. |
| is in a stage with fewer than three at work | wakes without a plan: the newest state first, and then the fastest uplink. |
| outlasts the run | tells its trainer `stopped`, once the organiser has stopped the run, or most trainers have called the same step their last, and a peer that was woken in their place does so too, or finds no state. |

With `--noise`, slow peers that may not rest become **spares**, if that saves 15% of a step. A spare gets every result, but no microbatches, so it uploads nothing.
It works as soon as its stage's other peers are gone, or the step has stood still for a quarter of the deadline.

A slow uplink that does compute may get a **lead**, if the step gains by that. Its microbatches go first in all later stages. When its stage has only
that much work left, the dealer *releases* it: it takes no more, finishes what it has, and uploads while the others compute. Such a hand-in starts the round,
but not its clock, which runs from the moment that the stage's microbatches are over. A run with a target, a noise or overlap has no leads.

## A new leader's microbatches

A microbatch's number chooses its samples, so a step has none twice, and none beyond `--microbatches`. A new leader goes on after the highest that the open step has had.
It deals nothing until every seat of the first stage follows it, and has said which that is. One that has had none may have forgotten some, unless it has run since an earlier step.
Then the next stage must say too, and so on, up to one in which nobody can have forgotten any. If all have, their work is gone too, and the step begins afresh.
It waits for them while microbatches are under way, and for 5 s at least. One that stays silent is barred, and the next stage speaks for it. If it cannot be, the step has only those that were dealt before, and aborts if there were none.
The activations of a dead life may still be on their way. So each course names the present life of every peer in the stage before that may have forgotten. A peer then takes activations from no other life of theirs, and its word counts only once it says so.

## Microbatches that stand still

The dealer ends a step's microbatches when none has been dealt, and not half of those under way have come back, within its *patience*.
That is seven times a microbatch's way there and back, or three times the longest backlog, with the time of any relay. Only tasks that have ended count, so a hang gains nothing.
They have three patiences if one has crossed a boundary between stages within the last half of one, as a link may be slower than was thought.
A patience is at least one deadline. Whatever peers claim, one must cross a boundary within ten, or seven times that way at the median peer's speed if that is longer.
If they end while backward passes wait for a member's trainer that has stood still for half a deadline, the stages have counted different ones. The step aborts, and that key gets none for two steps, or twice as many each time.
So it does if the stages' weights differ in the end, a member says that it has given microbatches up, and no peer that had any has died, is left out, or has refused one as wild.
That probation is for the peer that was silent or whose trainer left, or else for both ends of the path.
What only one peer's word asks for, it gets for that long in all in a step.
So however many peers leave, the rest are dealt at the pace of those that remain, and the last *n* end within 1 + log₂ *n* patiences, or three times that while they move.
`scenarios/pipeline-exodus.yaml` loses 40% in mid-step twice while others join, and fails if a step's microbatches outlast its deadline of 45 s. They took 18 and 26 s, after 16 and 24.
`lab sim --story exodus` does the same, and allows each step 30 s and a hard end.

A live peer need not be a working one. If steps go on for half a deadline while its trainer neither asks for them nor catches up, it is passed over, and the idled peers of its stage
work if nobody else does. After a deadline, and 20 s at least, a new plan no longer counts on it, but leaves it in its stage if it may have the weights. It counts again once it asks.
Without microbatches, the foremost stage must also have made over 20 steps meanwhile. And a trainer that names no state counts for as long as its peer is there and its stage has not gone on without it:
it may have the only weights. If it is gone for good, stop or revoke its peer.

Work is shared by each peer's word for its speed, but whoever gives it a microbatch also counts what it *owes*: a station until the gradient is back, and the dealer until
the second stage says that it has arrived. What a peer owes counts at the giver's rate, whatever it claims. So one that swallows microbatches is soon passed over.
A witness may die or lie, so each microbatch that arrives also pays for two that its sender no longer has.

A peer whose speed is unknown has two microbatches waiting at most, until it has done a task. Two neighbours behind NAT keep a window of bytes on their way through their relay, which serves all pairs in turn.
They seal each frame with AES-GCM, under a key that they agree by X25519. Each life of a peer reports a new public key, and its neighbours have it from their courses.

## When something fails

| What | Noticed by | Then |
| --- | --- | --- |
| A connection breaks, a chunk is corrupt | the link, a checksum, or 2 s without progress | The receiver says what it has, and the sender sends the rest. |
| A replica has other weights | the sketches that come with the hand-ins | It is dropped as *diverged*, and reloads. If it did microbatches, the step aborts in every stage: also if it dies first, as it shows its sketch when it sits down to them. The receipt records the sketch that won. |
| A hiccup of up to 2 s | | Nothing is lost; near a round's end a repair may be started and taken back. The members then go on with the result that they had. |
| A member dies | 3 s in which nobody hears it | Its slices move. If owners have all its parts it stays in the average, *unconfirmed*. Otherwise it is dropped, and a new attempt reduces the kept parts again. |
| An owner dies | the same | Its mirrors take its chunks over, and only what they lack is sent again. It stays in the average if they have its own parts. |
| Parts or results are overdue, though the forecast saw no cause | the deadline, or half of it if one owner holds most members up | If the owner is the likelier end, it is *relieved* of its slices, and gets fresh connections. |
| A download is held up | a member lacks results that others hold, and its link has room | A holder *stands in* for the late owners, and sends the same chunks from the other end. |
| A long download is left when the parts are in, as after a death | the forecast | The four members with the roomiest uplinks get a *head start*. Once they hold the result, no death changes it. If the owners are slower than every downlink, any member of the group may then stand in. |
| A download is too slow for the deadline | its progress, once three hold the result | The step commits. The member is counted, *unconfirmed*, and fetches the rest. |
| An owner slows down | its estimate, or the deadline | Its slices move to others within the round, and their senders get the time to send again. If its downlink is down to a trickle, it gets no results until it has uploaded what it had owned, or for 5 s. |
| A member's upload cannot make the deadline | its estimate, or the deadline | It is dropped and *quarantined*: later steps do not wait for it, and made-up traffic (*filler*) tests its link until it is fast enough. One that recovers within 5.5 s, or is still speeding up then, is back in the same step, on *appeal*, unless the deadline has passed. |
| A keeper's disk hangs | another keeper, which is done | Another is asked. If too few are left, it is dropped. |
| Members' results differ | their digests and tags | They reduce again, and take results from their owners alone. If they still differ, the owners are *benched*, half at a time and until a step has passed that shows nothing new. A peer is dropped only if it disputes whoever owns. |
| A link falls, with seconds of bytes waiting for it | its estimate, and their senders | If they are filler, or chunks of slices that it has lost, those connections are *flushed*: closed, and dialled again. |
| A member's reports stop, though other peers hear it | 3 s without one | They may be in a queue, so it is flushed and has an appeal. That holds too if they stopped just before the round. |
| Two peers lose each other | unanswered pings | Until bytes cross again, neither owns anything that the other needs. If that costs too much, or one is cut from most owners, or slices have moved and the deadline has passed, the fewest peers count as gone. One that is then cut only from those comes back. |
| A peer loses the conductor | 1.2 s without an order | It also reports to the other coordinators in turn, and any of them relays. |
| The conductor dies | 0.7 s in which no coordinator hears it ([or etcd's election](37-failover.md)) | Transfers go on at the last pace. The new conductor claims an epoch, which fences the old, and goes on from the round record. Of the peers it takes only a newer schedule, under a coordinator's seal. |
| A peer misses a commit | a schedule for a later step | It reads the receipt from the ledger, and fetches the chunks that it lacks from whoever holds them. It owns nothing in the next round, if others can do without it. |

## What a step refuses

Two rules hold in every run. They are in [`admission`](../internal/allreduce/admission), and
[the journal](44-safe-defaults.md) says why they are as they are.

**An absurd contribution is left out**, and its trainer is told `dropped` and why. Absurd is a norm over 1,000 times the
usual one, a weight over 100,000 times the usual one, or a norm of 2^64. The usual one is the lower median of the stage's
hand-ins, without zeros (or norms below 2⁻⁴⁰), or the largest such median of earlier steps. Before a stage's first commit that takes a majority, and a step that is split in halves aborts.
A stage's only member is its own median, so only the run's bounds stop its spike.
Values that are not finite are looked for in every run. Otherwise peers report their own norms, so this catches
accidents. A training run also has the guard, and any run can set bounds.

**A step with too little of its stage waits until its deadline, and then aborts.** Its members must have half of the
stage's weight, or be half of its contributors. Several members may also commit with half of the most weight that a step
has had, so slow newcomers stop nothing. The stage here is the members, the peers that are too slow, and the silent, absent or
cut off that handed in for this step or counted in the last. A hand-in that was lost
keeps its weight in the stage, whatever its peer offers after a restart. So if most of a stage dies, one step aborts and the rest go
on. If most links are too slow, every step aborts, and `swarmweave status` says which deadline would do.

## How fast to send

Four times a second every sender reports, for each flow, the bytes that it offered, those that were delivered or lost, and
how long they queued. Each frame carries its sender's clock and echoes the last delay seen; the clocks need not agree.

**One estimator** on the leader weighs all reports, whether of rounds, fetches, microbatches or filler. It knows uplinks,
downlinks, the links that sites share, and paths. Any traffic can raise an estimate. Only bytes that were offered and not
delivered lower one, and delay only says which of a flow's links to lower. The planner reads the estimates and may ask
for a probe, but never writes to them. Each peer keeps its own for the next leader.

**Each peer steers its own uplink**, without the leader. It holds a queue of about 12 ms, so that the line is never idle,
and ignores a delay that sending less does not shorten. When others in the house upload, it takes 55% of the line, or 15%
with `--give-way`. Below the rate that the deadline needs, it doubles its pace whenever no bytes are overdue.
Below 4.4 Mbit/s a whole frame could overflow a router's buffer, so the frames of rounds and fetches [*drip*](174-frames-on-slow-uplinks.md): their connections take turns, a few packets each.
Once such a line's limit is known it [*cruises*](208-cruising-on-a-slow-line.md): its rate moves by under a percent at a time, and it reports twice a second.

**The leader divides the links** among the flows so that the last one ends soonest (`bandwidth.Share`), and tells each sender
a weight and a ceiling for each flow. First comes what every flow needs to end with the round. What is left goes to parts and
means, then to stand-ins and copies, then to results, and last to filler. While a death is likely to void them, and there is time to send them later, results wait.

Before the first step a stage *rehearses*: it runs the round's own pattern of traffic with filler until the estimates
are steady. That measures the links, finds ports that several peers share, and leaves the connections warm.
The rounds *probe* with filler what they do not fill themselves, three links at a time and only with room that is spare: first the uplinks
of newcomers that could own, and then the downlinks that a second download would wait for, if their uplinks have room to acknowledge it. So are uplinks that were never full, once a hand-in is awaited for half the deadline. A member that may still be fetching the last result gets no filler.
The journal says what was tried for [the estimator](58-one-estimator.md), [the uplink](59-steering-an-uplink.md)
and [the division](60-rates-or-levels.md).

## Thousands of peers

Stages share next to nothing, so the conductor takes reports in batches and works on its stages side by side. A tick
paces at most 64,000 flows, and the other stages take turns. Beyond about 2,000 peers it is *crowded*: rates are then
corrected, and reported on, twice a second and not four times, and a stage may wait two seconds for its next schedule.
On the wire, schedules and receipts are in *shorthand*: compressed against the last schedule on the same stream.

### Large stages

A stage of more than 256 seats is *large*. What one of its peers is told then does not grow with the stage:

| | In a large stage |
| --- | --- |
| Owners | Each group has as few as will do: 4, or twice as many until more would not gain a tenth of the round. Only measured limits count. This holds from 129 seats on. |
| Planning | The planner tries fewer candidates, and one answer on a silent peer serves for all like it. |
| Schedule | A peer gets an *excerpt*: the groups that it is in, owns for or mirrors for, and the owners of its own chunks in the others. Hashes stand for the rest of the membership and the codings. Guests get the whole, and so do some 64 *witnesses*, who show it to the next leader. |
| Receipt | A peer gets its own group, the keepers and the totals. The ledger has the whole. |
| Pace | A sender gets a *level*: the seconds within which its flows' parts, and all their bytes, should be gone. It works out the rates. A flow has a rate of its own only if it carries filler, copies or a stand-in's results, or would overfill a link. |

`swarmweave lab sim --large` tells any story with stages of five counting as large.

## Overlap

| Subject | Rule |
| --- | --- |
| Weights | Step *n* is computed *ahead*: on the state after *n* - 2, at each trainer's guess of the update between. Step 1 is not, nor the step after an abort. So the ledger alone says on which state a step is computed. |
| Open steps | Two at most. The next step is dealt once the open one has dealt all. They share one window, and the older goes first at every trainer and on every link. |
| Links | Beside a round, microbatches have a third of a full uplink. A peer offers only the link that its own last round left. |
| Rounds | One at a time in a stage. A hand-in for *n* names the state after *n* - 1, as without overlap, so checkpoints and the votes on sketches are the same. |
| Aborts and rollbacks | They void all that was done for the next step, which begins anew. Peers refuse a gradient of void work. |
| Sketches | A trainer shows the state on which it computes, and gets tasks once the ledger has that. If it is unlike the one that won the step before, the step aborts. |
| Plans | A step is bound to its plan before its first microbatch, so a new plan, a pause or a stop begins up to two steps on. A death needs no plan. |
| Joiners, moves and restarts | A trainer that has only the state after *n* - 1 hands in a weight of 0 for *n*, and works on *n* + 1. If a whole stage is so, *n* aborts. No round waits for one that did none of its microbatches and lacks more than one result. |
| The last step | A step that was begun ahead stays open, without a deadline, until some trainer hands in for it. |
| A new leader | It takes both steps over, and goes on dealing each. |

## A death amid the microbatches

A dead peer takes along what it has counted, and strands the microbatches that were passing through it. With or without overlap,
the dealer mends both, if all trainers take repeats and the stage has another peer at work:

1. When the peer has been silent for 3 s, or has restarted, the ledger **bars** it from the step. With overlap, so it does if only the trainer has restarted. No leader will count its gradient, and no peer deals with it.
   If it comes back, it hands in a weight of 0.
2. In a **census**, every other peer says which microbatches it has counted, and which are moving. One that nobody called moving is at rest,
   so the next census shows exactly which stages lack it.
3. It is dealt again, once at most, and counts only in those stages. The others compute it as a **repeat**, and add nothing.

This happens while the step is dealing. Afterwards nobody waits, unless some stage would lack over 15% of the microbatches, and no stage has closed. With overlap, all stages close together.
A peer that dies once the microbatches are over counts if its upload is safe, and otherwise its share is lost.
A census that some peer does not answer costs only the repeats. A run of over 63 stages or 32,000 microbatches a step has none.

Each receipt has its stage's `lost_microbatches`, and `swarmweave status` shows the last. In a ring's first stage, a lost visit counts as a half.

## The guard's checks of owners

Every result is checked in two ways before it commits. Neither takes a round trip, or any bytes between peers.

| Check | In which chunks | It finds | It needs |
| --- | --- | --- | --- |
| The sums. Members sketch their own parts less the result, and the conductor adds the sketches up. | 16, drawn by the result's digest | any error beyond rounding, or beyond the result's coding | the word of every member with weight. Each silent one leaves room for a part of its size. |
| The reach. Each member holds the result against its own values. | One in 32 of each owner's, from about 4 to 32, drawn in secret | a mean that is negated, zeros, mostly noise, or far too large | most of the other members that have the result |

If either fails, other owners compute those slices again, and their result commits. If there is no other owner, or no time, a result that the members
object to aborts the step, and the receipt names its owner. Any one member can spoil the sums. So by themselves they raise no alarm, abort only a step of
one or two members, and are ignored for 64 steps once they have refuted a true result.

## Framing

A peer's output rests on what others send it. So each alarm names the other keys that could have caused it: the source of most of its microbatches, the
other groups' owners of its chunks, or a lone objector. **Nobody is suspended while one other key could have caused most of its alarms.** Its weight is still cut,
and `status` names both. An owner's co-owners own nothing for two steps after its alarm, so that the next alarm tells them apart.
Alarms and doubts follow a peer that is moved to another stage.
