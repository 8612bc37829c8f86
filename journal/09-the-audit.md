# The audit: a second opinion on the judge, and on the promises

Each part was done by someone who wrote neither the system nor its judge.

## A change to the judge, reviewed

Soaks reported omitted peers whose links had been throttled to a trickle for some seconds. The judge was then changed:
a link too slow for the deadline for more than 2 s excused its peer, as a cut does. The test case "throttled briefly"
went from 9 s to 2 s. A test that is loosened after it fails needs a check.

**Was the old rule wrong? In part.** It kept a peer eligible if its link, followed through its changes, could move the
vector in 80% of the deadline. That is a fair reading of the format. But:

- It contradicts "dropped early". In `stale-drop` a throttle that ends at 7 s would leave the peer eligible, and until
  then it looks just like one that lasts. So the system would have to wait past 7 s, and still end the round by 9.
  A repair takes 2 s of download alone. At a deadline of 120 s it would have to wait 95 s for any trickle.
- It used two links for one peer: the recovered one for eligibility, and the lowest for the floor, which could then
  exceed the deadline.

(It was not as harsh as it was said to be: 9 s of a 10 s deadline excused even then. The test's deadline is 20 s.)

**Was the new rule as strict as the documents allow? No.** Their 2 s is for pauses and cuts. Nothing extends it to
links, and 2 s happened to be the system's own patience. The only figure that limits patience is `stale-drop`'s 9 s.

| A trickle excuses after | |
| --- | --- |
| never, or half the deadline | forces a wait of a minute at the default deadline, for data that can be recomputed |
| 5 s | fits into 9 s only with the best repair that we measured |
| **4 s (kept)** | 9 s, less 4 for the repair (measured: 2.7, 3.0, 3.9), less 1 to see that a link has changed (0.8) |
| 2 s | leaves 2.2 s unused: that round takes 6.8 s |

The 4 s must have passed before the round is decided, so a system that gives up sooner gains nothing by it.
A peer that trickles for less still counts at its lowest rate in the floor, as the format says. Such a round's ratio
flatters, so read its seconds.

**The system did not meet this rule when it was written.** `stale-drop` with `for_s: 4` omitted the peer in round 3, in
three runs of three. Raising the conductor's `doomedFor` from 2 s to 5 s was no cure. A throttle of 5 s still omitted the
peer, as a paced link's recovery is not seen within a second; and `stale-drop` itself took 12.5 s, as the peer was not
dropped until 9.6 s. The cure was [the appeal](17-repair.md): drop at 2 s, start the repair, and probe the link
hard meanwhile. A dip of 3.9 s then kept its peer (rounds of 11.1 and 11.4 s), and `stale-drop` took 6.8 s.

## The promises, from outside

The lab's judge shares its trainers, its record and its authors' habits with the system. So `scripts/checks/audit` starts
again from `docs/local-api.md`: a Python client, its own arithmetic in numpy, and eleven rules. Four swarms of three
coordinators and 5 to 10 peers run side by side. Each process has a network namespace and a small disk. A cut is a
wrong hardware address for a neighbour, so packets vanish in silence. Vectors are 600 kB and uplinks 20 to 50 Mbit/s,
so that a fault nearly always finds bytes in flight. A seed fixes the choices, but not the timing.

Can it fail? After each run it plants a lie for each of ten rules in the real record, and each must be noticed.
And with `--force` on every coordinator, which turns the ledger's safeguard off, it reports the lost receipts.

**That second check caught a weak trial of ours.** At first even `--force` lost nothing. We mended the lagging
coordinator's cut as soon as the leader was killed, and it then had every receipt, most likely from the dead process's
socket buffers. The cut now lasts until the leader is back.

### Found

In 1,788 commits and 9,862 results read, no byte was wrong and no receipt lost. Seven more runs, after later
fixes, added 2,168 commits and 12,467 results, with no violation.

| Finding | |
| --- | --- |
| A peer that was moved from step 61 of one stage to step 64 of another took its newest result for old, and deleted it between the reply and the trainer's read. Seen once. | Fixed: it also keeps the last steps that it was in. |
| After `--force` had lost steps, every call hung: the conductor takes a peer that is ahead of it for one that has moved, and gives it no seat. A restore did the same. | Fixed as far as it can be: the call fails after 90 s and says what to do. |
| While a step waits for peers that are fetching the last result, its holders may give them only 15% of their uplinks. Five peers took 5.4 s for 600 kB each, and every step took 6 to 7 s instead of 0.6. | Fixed: fetchers get the uplink that the round does not use. |
| With five of seven disks full, the five are dropped and the result is on two disks. Their reason was `too_slow`. | Allowed, and now [written down](../docs/promises.md). The reason is `disk_full`. |
| Receipts go on listing the old IDs of peers that lost their disks as dropped, and without names once all coordinators have restarted. | Open, and harmless. |

A wrong guess: that a trainer which gives the same gradient to its peer's new identity, after a lost disk, would be
counted twice. A new identity needs a new plan, and that begins with a later step.

## Real power loss

SIGKILL leaves the page cache, so nothing above could see a missing sync. `scripts/checks/audit/power.py` ran three
coordinators and six peers, with 1 MB vectors, on three virtual machines of two cores. A cut kills the programs of all
three and drops what they had not synced. A switch is slower than a commit, so the script can freeze its programs as a
trainer gets its result.

| Build | Cut after step | |
| --- | --- | --- |
| as it is | 80, 190 and 205, frozen | nothing lost |
| as it is | 134 and 154, in full run | nothing lost |
| as it is | 110, frozen | nothing lost, but the cut came over a minute late, and proves little |
| `Keep` syncs nothing | 20, frozen | **caught**: none of the six peers could get the result of step 20 |
| etcd syncs nothing | 20, frozen | **caught**: all 20 receipts and 3 plans were gone, on every coordinator |

"Nothing lost" is every receipt and plan unchanged on each coordinator, the same bytes at each peer for those of the
last 64 steps that its machine had recorded (60 to 64), and a commit with all six peers within four steps. On these
machines any sync also saves all new names, so a missing sync of a folder would go unseen.

## Four more changes to tests, reviewed

Each was made by its author after a failure.

**A move is read from the plan. The old test was wrong, and the new one stands.** The format excuses a move when there
is a state, and a moved peer hands in nothing until it has fetched it. The excuse is still given once, and timed by the
scenario. A move is missed if the peer handed in nothing in the step before, which errs against the system.

**An outage counts from the step's start. The old test was wrong, and the new one too loose.** With the old rule,
`pipeline-faults` omits its sleeper four times: those rounds last under 2 s, so a peer that never woke was "paused for
at most 2 s" of each. (We first guessed that the old rule was right, and that run showed otherwise.) But the new rule
also excused a peer that woke 1 ms into the round, which the format does not. Now the outage must also go on for more
than 2 s from the round's start. `pipeline-faults` passes. Whether the system waits for a peer that wakes within those
2 s was not known, as our one try missed that window. [It did not, and now does](27-simulating-training.md).

**The simulator's six corrections.**

| Correction | Old test wrong? | Verdict |
| --- | --- | --- |
| an owner is recruited | yes | Stands. It would also hide a plan that leaves a stage without an owner needlessly. |
| one tick past the deadline | yes | It read the product's tick, so a slower product loosened its own test. Now 50 ms. |
| either of the last two may go | yes | Too loose: any trouble on any path, even in another stage, allowed it. Now one of those two must have had it. |
| corruption only in storms | at 10 and 40% | Looser than needed: at 2%, alone, it dropped nobody in the casualties of 2,000 seeds. Since added, see below. |
| rot does not undo itself | yes | Stands. |
| the return counts from a hand-in | yes | One round looser than the format. With `backWithinRounds` at 1, as it is now, one seed of 2,000 failed (1933: a peer whose disk had been full is still out, as too slow, in the second calm round). |

With the two tightenings, 16,225 seeds of 16,225 pass. Adding 2% corruption to the plain faults deals every seed anew,
and then one of 10,000 fails, with no corruption in it (1948). Its owner restarts while the conductor is paused for
2.4 s; the slices move 0.8 s before the deadline, and a sound peer that must send its part again is dropped as too
slow. That was the system's bug.

**"Still fetching" went from 100 to 40. The old test was not wrong.** It said that a step does not wait for a joiner
that has not had its time, as the requirement does. The system changed: it now waits up to 4 s, since a small fetch
makes a link look slow, and an omission is worse. That is a trade, and not a correction. So the old case is
back as it was, and the system then waited only when that fetch was all it knew of the link.
[That wait has since gone](16-stage-state.md).

## What the stricter simulator found

With the return after one round and the 2% corruption both in, the system was fixed, seed by seed. None of these gave
a wrong answer. All but one left a sound peer out.

| Seed | Cause | Cure |
| --- | --- | --- |
| 1933 | A full disk was recorded as `too_slow`, so the next conductor benched the peer. | A reason of its own. |
| 1948 | We blamed the late move. In fact the new owner had restarted, and a sender still believed that it had two chunks. Its reminder came after 2 s, with the deadline. | A new life tells everybody at once that it has nothing. |
| 16568 | A newcomer's first hand-in was heard of just after the next step began. | It is admitted in the step's first moments. |
| 23692 | An audition was passed just after the step had opened. | It counts until the step starts. |
| 34782 | Of the two ends of one late flow, the owner was blamed. It "lagged" with everybody, because its results waited for that flow. | An end whose other flows have arrived has an alibi. |
| 50573 | A peer that died just after joining looked cut off, and the survivor was blamed. | Both ends must have reported since the cut was seen. |
| 76521 | A slow flow was taken for a stalled one, and parts were sent again for nothing. | Any arrival is progress. |

In seed 70275 three peers were all cut from each other, and only one could own. The judge took that for no toss-up,
as it counted a peer that had been out since an earlier step. We changed the judge. A review found the old rule
wrong and the new one too loose: that peer must also still be cut from the one that is blamed.
Then 100,000 seeds of 100,000 passed.

## The second audit

The audit was extended to states, microbatches, codecs, five coordinators and the operator's steps.

**It found a wrong answer.** After a restore, `catch_up` gave trainers states of the lost steps, and their weights
diverged in silence. That is [fixed](38-lost-history.md). On the same build, the other eleven swarms made 988 commits with
no violation, after one correction to the checker, which is reviewed below.

On five real machines, with five coordinators, `int8` with a state, and a pipeline, it met partitions, a pause, power
loss, and old and empty disks. In 1,845 commits and 15,527 results read, none was wrong and no receipt was lost. The
deadline was not judged there. Two things were not clean:

- `true_path` raised five alarms, all in the last step. Two machines' records had been copied before that step began.
- One peer got `unavailable` for results that were about 65 or more steps old. The promise is 64.

### Lost steps again

Somebody else then tried to break the fix. Five of nine peers miss a forced start, or two restores, and are not
restarted until the steps that they saw have been decided again. One is awake, one paused, one cut off, and two are dead.
Two trainers then restart on their lost weights, and name their history.

It held, with two seeds. The running peers said `lost_history` and were never counted, both trainers were refused, and
every state of a lost step was in `set-aside`, unchanged. The forced trial fails with any one of three checks turned off:
that of files, of running peers, or of trainers. Lost steps with several stages were not tried.

## The last changes to tests, reviewed

Each was made after a failure, and reviewed by someone who wrote neither it nor the system.

**A recruit need not count in the first round after it joins (1875ec3). The old test was wrong, and the new one stands.**
The format makes a joiner eligible from the second round that starts after it. In seed 36115 the recruit started at
38.1 s, and round 10, the first, opened at 38.5 s. It is counted in round 11. The excuse covers no later round, only
recruits, and only the reason "no hand-in".

**A lossy hand-in that comes after the next step's gets no feedback. The old checker was wrong, and the new one stands.**
It followed the page, which left this case out. The peer has behaved so since codecs came, and `TestFeedbackIsNeverUsedTwice`
demands it: the later step's hand-in has already taken the feedback. So the page was false, and no average was. The
checker still demands one exact hand-in, and not either of two. On the record that failed, the change touches 3 of
432 contributions, all in one step.

**The ledger's tests repeat a write whose outcome is unknown. The old ones were wrong, and the new ones stand.** `Commit`
has always said that a caller must. A ledger that says "unknown" needlessly would now pass them, so we planted that:
`TestCommitRules` and `TestStagesCommitAtOnceAndEachStepOnce` catch it.

**"The returning member disturbed the leader". The old test was wrong, and the new one too loose.** The old one blamed
that member for any election. But one of its cases was the return of the former leader, and the new test had none.
We planted a former leader that stands again once it is back:

| Test | Caught it in |
| --- | --- |
| the old one | 3 runs of 3 |
| its replacement | 0 of 3 |
| the replacement, with that case added | 3 of 3; without the bug it passed 30 of 30, on two cores |

The two that stay still cannot time out, so a return that merely stalls the leader goes unseen there. The audit's
`upgrade` would see it only if it cost a peer its step.

**At most eight of the ledger's tests run at once. That is a lighter load, and not a correction.** No test's limit, fault
or seed changed, and the crowding was an accident of the machine. But with 32 at once on starved cores, four tests still
fail, and the cap hides that. All four ran out of time; none lost a write. Such starvation once
[found a real bug](06-the-ledger.md#the-founder-that-was-taken-for-its-later-self), so try `-parallel 32` now and then.

**`everything_dies` asked for the result of an aborted step (8d87df6). The old trial was wrong, and the new one stands.**
In a pipeline it killed
everything as stage 1 committed step 50, and then demanded that step's result of every peer. But stage 2 had not committed.
Its trainers lost their gradients and handed in weight 0, so it aborted, as [it may](../docs/promises.md), and its peers
said so. Now a peer is excused only if the plan placed it in a stage whose receipt is an abort, and it must give that
very receipt. On the failed run's record, that excuses the six peers of stage 2, and none of the other seven.
The review found that the logs show one decision for stage 2's step 50, the abort, made after the restart. Every committed
stage must still give its result, and a commit that a trainer or a reader of the ledger saw cannot become an abort:
planted in that record, it fails `one_outcome`.

## The third audit

Somebody new repeated it on the last builds, with no change to any trial or rule. [The table](140-checking-checkpoints.md#earlier-checks) has every run.

**The first run on one machine failed**: `recovers` said that two peers had "exited by themselves". Their logs were
silent, and we first looked for a crash in `mayhem`. But both had been paused, in different swarms, in the second in which
the shell that had put the audit in the background ended. A peer that was paused two seconds later lived. Two `sleep`s,
started in the same way, did the same: the paused one died of SIGHUP, and the other ran on. The audit does not record how a
peer ended, so for the peers that is an inference. The product had changed meanwhile, so the other three runs are on later
builds. They had no alarm.

**On five virtual machines** of two cores, three runs went on side by side for 18 minutes. Two had a coordinator and
two peers on each machine. The third had three coordinators on three machines, and eight peers on the other two.

| Fault | Times |
| --- | --- |
| a partition of 15 to 22 s: one machine, two, one way, or no majority anywhere | 6 |
| a pause of one machine, or of three | 2 |
| one machine loses power, and returns on its own disk, an old one, or an empty one | 2 each |
| three lose power at once: all the third run's coordinators | 1 |
| two lose power: all the third run's peers; once frozen just after a commit | 2 |
| all five lose power; three times frozen just after a commit, and then once with an old disk and once with an empty one | 4 |

An old or empty disk hit at most two peers of a run, as the promise is three disks, and not three machines.

No rule was broken in 5,134 commits and 46,295 results read, and each of 192 restarted peers counted again. With the
faults' times added to the record, nothing committed without a majority. The deadline was judged for 299 commits of the third
run, while only its peers failed: the longest took 3.3 s. Of the 12 commits at which a run was frozen and cut, 11 were
read again afterwards, with the same bytes. The other had aged out before its trainers got to it.

That is a weakness of `power.py`: it asks for the oldest result first, while the run goes on at up to two steps a second.
So 94 such calls got `unavailable`. Each result was at least 64 steps old by the reply, and at least 61 when it was asked for.
That fits results that go while they are fetched, but it shows only 60 of the 64 steps. Such a refusal can take 20 s or more.

No step ran into its overtime, so that new rule has only its authors' tests.

## Once more, on the final build

Two commits came after the runs on five machines, so somebody else read them and repeated the check on `4e36392`,
with no change to any trial or rule. `2ab83dc` can only abort a step sooner: one whose orders keep getting lost.
`4e36392` changes whom a fetch asks next, and not what it accepts. Each silence sends a holder twice as far back, so
all are still asked in the end. With 14 peers or fewer the order is the old one, so the second run had 18.

There were two runs, and neither broke a rule. The first was the whole audit on one machine, with a new seed. The second
was `power.py` for 8 minutes on three virtual machines of two cores. It had two partitions (one with no majority), a
pause, and three power cuts: one of one machine, and two of all. The last came frozen just after a commit, and six peers
read that result again, with the same bytes. All 42 restarted peers counted again within 5 s. Nothing committed without a
majority, but after that partition had healed, the next commit took 11 s. The deadline was not judged there, and in neither
run did a step reach its overtime.

**After the cuts of all, 25 of 36 peers got only 3 or 4 of their 50 old results.** Each took 2.5 to 5 s, probably because
all asked the same few keepers at once, at 40 Mbit/s each, while the run made more than a step and a half a second. So the
rest aged out, and 86 calls got `unavailable`, each after 20 s or more. The youngest was 59 steps old when it was asked for.
It passed 64 about 2.5 s later, and the fetch before it had taken 2.7 s. That is within the promise, but a keeper does not
hold on to a result for a fetch that has begun. Those 25 were still asking at the next cut or the end, which the judge
does not count against them. After the cut of one machine, all six of its peers got all 50.

## With results kept for 96 steps

Keepers now have 32 steps more than are promised, and the conductor weighs cuts differently. So somebody else repeated both
runs on `77f20da`, once each, and neither broke a rule. The whole audit had a new seed. `power.py` ran for 8 minutes with 18
peers, on three virtual machines of two cores, and with the same kinds of fault as before: two partitions (one with no
majority), a pause, a power cut of one machine, and two of all. The last came frozen just after a commit, and six peers read that
result again, with the same bytes. All 42 restarted peers counted again within 11 s. Nothing committed without a majority, and
after that partition the next commit again took 11 s. The deadline was not judged there, and in neither run did a step reach its overtime.

**No call for a result up to 64 steps old was refused.** `power.py` made 721 such calls. A client that was added for this run
also asked the peers in turn, through all the faults, for the result exactly 64 steps back. It got 391 of 392, and the other
was open when the machines froze. A fetch still takes about 3 s when all ask at once, so after the cuts of all, 26 of 36 peers
fell behind and got only 10 to 19 of their 50 old results. In all, 75 calls got `unavailable`. The youngest was 90 steps old when it was asked for.

**`nobody_saves` is as strict as before, which is not strict enough.** Its author made it wait 102 steps instead of 70: in both
cases, six more than are kept anyway. We planted a keeper that ignores whether a state contains a result, and ran the trial
once with each number. **Both passed**, though 102 should not have. The peers restart so fast that their trainers, which notice
that only between steps, hand in once more with the state that they still hold, and then save it. So nobody needs the old
results. Five earlier records show the same, so the change is not the cause. In the run on the real build, two trainers
happened to start from the old state, and got results that were 103 steps old. The trial must make its trainers forget before
their peers return. In `damaged_states` and `two_keepers_lose_their_disks`, some trainers keep their state in the same way.

## Trainers that forget

In those three trials, a trainer can no longer bring the state that it held to its restarted peer (`ecfbe1e`). Somebody who
did not write that read it, and found the trials at least as strict: no fault, wait or rule changed, and no other trial is
affected. They ran each once on `77f20da`, and none broke a rule. After each restart, all seven trainers began with no state.
In `nobody_saves` all loaded a saved state. Two then replayed all 102 results since step 8, and the other five replayed 3 to 18
before they got a newer state. **With the planted keeper, `nobody_saves` now fails:** all seven got `unavailable` for the first
result after their saved state, and nothing committed in 60 s. The author's own run of each also passed on the real build,
and their `nobody_saves` failed on the planted one.

`two_keepers_lose_their_disks` still says little about old results: two trainers replayed one each, and the rest loaded the
newest state. No planted bug has tested whether keepers wait for three disks rather than one.

## The changes for one model and the hard end, reviewed

Somebody who wrote none of them read the changes to judges and tests that pages 41 to 45 describe.

| Change | Old rule wrong? | Verdict |
| --- | --- | --- |
| A slow link excuses its peer at 80% of the deadline. | yes | Stands. The format says so, and there is a case on each side of the limit. |
| A member has 5 s and one download to get its result. | yes | **Too loose.** The download was timed at the rate of that instant, so a dip of 2 s let a death many rounds later excuse a missing result. It is now one deadline at most. |
| A link that fails for good excuses a missing result. | yes | **Too loose.** It looked at the link at the run's end, so one late throttle excused all earlier rounds. The link must now fail during the download, and stay so. |
| The deadline allows the last download, and a repair for each struck peer. | yes | Stands. It is generous, as a hiccup counts as struck, but the hard end caps it, and the old rule had no cap. |
| "Never decided" misses the hard end, and a follower's death gets 34 s, not 40. | yes | Stands. Both old records now break the new rule, and 34 s is stricter. |
| The audit's `within_deadline` skips `attrition`. | yes | Stands. A repair makes no new attempt, and `hard_end` and `fewest_dropped` judge that trial. |
| That trial's links were eased. | **no** | A death that takes a step past its deadline is just what the hard end is for. The first links are back, as the swarm `slow-deaths`. |
| The archive's pipeline uses `calm_loses_no_microbatch`; states carry a seed; rollbacks are followed. | yes | Stands. The swarm of one stage keeps `fewest_dropped`, and a rollback must be one that the trial caused. |
| The simulator's honest weights and norms are closer together. | yes | Stands. The old ones are absurd by the new rule, and the planted bugs in the arithmetic are still caught. |
| A round may abort when most of it is late. | yes | **Too loose.** The judge counted heads only. A planted abort with 99% of the weight present was missed for 11,000 seeds; it is now caught at seed 5378. |
| A story ends if nobody can outvote a skipped step. | yes | **Too loose**, see below. |
| A load of step 0 is not judged. | in `beginning` only | **Too loose.** The check was off in every story. The weights must now be the stage's first, or have once been named so by the ledger. |
| A replica that rounds differently may be refused when nobody saves. | yes | **Too loose.** It also held when one save in ten is made, and it ended the long stories, which test the keepers. Neither is so now. |
| A rounded snapshot counts as the state, and copies of fixed first weights are not counted. | yes | Stands. Fixing them again changes nothing. Rounding is bounded only through refusals and reloads. |
| Three bugs were planted anew in the commit core. | | They are the same bugs, and are caught. |
| `TestStragglersCannotKeepAStepOpenButDeathsCan` is gone. | yes | Stands. It demanded what the hard end forbids, and two transcripts hold both halves to the hard end. The other tests of the conductor had set longer deadlines by hand, and assert what they did. |
| `test_optimizer` accepts another seed. | yes | Stands. First weights no longer come from seeds, and its two peers now begin with different ones. |

**The early end of a story could hide a wrong model.** It asked only whether a step had one member. It did not ask whether
the step had been skipped at all, by whom, or who else was there. Now a wrong snapshot is excused only if the stage's only
peer skipped that very step. A wrong hand-in is excused only if the conductor was shown no sound one, or just one from a replica
that it had refused in the step before. Two new planted bugs are caught by seed 87, and a test fails if more than a fifth of
its stories end so. In 2,000 seeds each, 86 of `training` and 106 of `beginning` still do; the latter were 158. Nothing that
follows is judged in those, and in real runs such a replica's error does become the model.

**What failed.** Of the 61 bugs that were planted before this review, 60 were caught. The search for "results go before any
snapshot contains them" first met a seed that fails without it. Run alone, 2 of the first 240 long stories catch that bug,
against 6 on `40b19d6`, and we do not know why they are fewer. `slow-deaths` held with the seeds 2 and 3. With seed 1, on a
machine with a load of about 300, five steps in a row aborted at the hard end. These seeds of the simulator break rules that
this review did not touch, and were not mended here:

| Story and seed | |
| --- | --- |
| `training` 1902 and 2597, `archive` 254 | A step is open past its hard end, across changes of leader. In the last, the leader heard nobody of that stage for most of the time. |
| `averaging` 11810 | A peer is dropped as restarted, a round after it was well again. |
| `beginning` 1500 | A moved peer does not get its new stage's first weights within the deadline. |

## Later changes to the judges, reviewed

Somebody who wrote none of them read these changes, and ran the seeds that had led to them under the old rules.

- **A conductor that has never heard a stage is not its leader** (`b7edd86`). This stands. In averaging seed 19703 the
  faults hide both peers of a stage from the new conductor for 15 s, so it cannot know that a round is open. The excuse ends
  with the first report from that stage. A planted successor that restarts the clock is caught by the same one of 1,500
  training seeds with and without the change.
- **A hand-in is no older than its peer's process** (`b7edd86`). This stands. Weight 0 has the same name in every life, so
  the judge had dated a new hand-in from a dead peer's.
- **A hand-in that misses a deadline begun in the faults is no return** (`f519d41`). The old rule was wrong in averaging seed
  53225: the simulator held a sound trainer back until another's early hand-in had run the deadline out, and the next step
  does not wait for a peer that was late. But the new rule was **too loose**. It excused any drop from the next step, even if
  the peer had counted in the first. Now both drops must be for a missing hand-in. Our first version also allowed
  only one such step. That was wrong in seed 303977, whose peer first hands in on time a round later.
  That correction (`ecf2a53`) stands: the excuse ends with the first hand-in that is on time.
- **Nor is it a return if the trainer was waiting for a lost result** (`3a89902`). The old rule was wrong in `archive` 22582. The
  simulated trainer spends 2 s on a result whose three keepers have lost their disks, and misses a deadline by 0.08 s. No
  promise gives it that result, and the third demands that it is dropped. But the new rule was **too loose**: one such
  wait excused any lateness. Now the hand-in must have been on time but for the wait. Nor was the result destroyed, as we had
  thought: the archive and another peer had it. A fetch asks the receipt's members for 3 s before it turns to the rest of the stage,
  even if all are known to be silent. That breaks no promise, but it wastes time. It has [since been mended](54-ties-and-joiners.md), and the excuse is gone.
- **A conductor that is replaced before it hears a stage never led it** (`a053039`). This stands. In `training` 22416 the faults
  hide a stage's only peer for the whole of a term of 15 s. The old rule would have excused that time had the peer got through in its
  last instant. The excuse ends with the term, and covers no stage that the conductor has heard once.
- **One side of a tie is no way to a stage's state** (`e37e15c`). The old rule was wrong once the promises forbade loading such a
  snapshot, as it demanded progress from it. But the new rule was **too loose**: it took the holder's word that no receipt had vouched
  for a snapshot, so a holder that failed to compare them would have been excused for a stall. Now the judge reads the next receipt itself.
- **The judge's cache of models** (`8de13f6`) changes no verdict. Its key is the weights before a step and that step's own
  average, so a rollback or other first weights miss it. In 100 seeds each of `archive` and `beginning`, every answer equalled a fresh one.
- **The five rules that were tightened above** are right, and none excuses more than it did.
- **The tests that changed for the coordinator's supervisor** are as strict or stricter. A crash under live damage was once
  counted or excused, and now fails. Pauses reach the worker too, and the audit demands that it dies with its supervisor.

## The fourth audit

A first run, on `00ae044` with seed 80233, broke two rules. The simulator broke a third.

- **`every_uplink_is_too_slow`: 230 steps aborted with "every weight was 0"**, which was false: six trainers had weight, and
  were dropped as too slow. The one member left had weight 0, and `whyHopeless` looks at that before it asks whether too
  little of the stage is there. So after the first two, the steps did not wait for their deadline, and five went by each second.
  It failed with all seven seeds that we tried. A trial build in which that case also needs `Shortfall` to be nil passed.
- **`slow-deaths`: step 12 aborted at its hard end**, after three of twelve peers had died in it. The last repair began 3.1 s into
  the round, and in the 9.8 s that followed three members never had the result. One of the dead had owned slices in four groups.
- **Averaging seed 200874** aborts a finished round after 20 s without a leader. A conductor had lived for 5 ms in that time,
  so its successor counts all of it. That is [the known price](45-judging-the-hard-end.md#chains-of-takeovers) of not trusting the gap.

More runs on that build and on two later ones found these. [The table of claims](140-checking-checkpoints.md#earlier-checks) has the records' sizes.

- **`slow-deaths` failed with 3 of 15 seeds** on `00ae044`. Seed 101 aborted like 80233. Most seeds have a step of 10 to 12 s, so we
  take the aborts for the tail of slow repairs, not for a hang. In seed 118, after the deaths, a sound peer on 2 Mbit/s was the last of
  its group, owned 55% and then 38% of its slices, and was dropped as too slow in both steps. Seven runs on later builds passed, which is too
  few to show a change. Seed 1, which had aborted five steps at a load of 300, passed on `00ae044` and on `cc81007` at loads under 60.
- **`every_uplink_is_too_slow`** failed again on `cc81007` and on `5298231`.
- **`missed_commit` was wrong** in seed 91457. It takes four of seven peers away, so one step aborts by design, and it demanded that
  step's result. It now demands the next commit's instead: still two results from each of the four. That change [stands](#the-run-on-fe7d6ed).
- **Training seed 301712 gave a trainer a wrong state.** It had skipped a step and saved, was moved to another stage and back, and
  loaded its own snapshot, for which nobody had vouched. The seed passes on `5298231`, where such a snapshot is only a last resort.
- **Averaging seed 321224** still fails, as does 200874. In a stage of two, the sound peer is dropped for the other's slow link, must fetch the
  result over that link, and misses the next deadline too. These three were all that failed in about 38,000 fresh seeds, apart from our own mistake above.

One trial is new: `a_slow_download_costs_nobody` gives a peer a downlink that needs 10 s against the deadline of 6 s. It was counted each time.

### The run on fe7d6ed

The conductor now waits for the slow when only peers without weight are left (`7a7e187`). We ran the whole audit once, with the fresh
seed 43602, at a load of about 35. **All 95 trials passed**, `every_uplink_is_too_slow` among them, and the aborts fell from 265 to 26.
The slowest decision of `slow-deaths` took 11.8 s of 14, and one more pass does not show that its rare failures are gone. Averaging
seeds 200874 and 321224 still fail.

Somebody who wrote none of them read three more changes to tests. No bug was planted to try them.

- **`missed_commit` demands the next commit** (`3321d58`). This stands, and is as strict about results. The trial waits for a commit
  before the four return, so each must still fetch two results that it missed. It only stops demanding that the very next step commits.
- **A lost result excuses only the time spent waiting for it** (`65d9f54`). This is right, and stricter: whatever it excuses, the
  rule before it excused too. `archive` 22582 still passes.
- **The judge reads the receipt after a disputed snapshot** (`9ff9058`). This is right, and stricter, and uses the holder's own bound
  on drift. But **it leaves a gap**. A holder looks past aborted steps for a receipt with a sketch, and the judge reads only the very
  next one. A holder that failed to look further would still be excused for a stall. The judge [now reads on](54-ties-and-joiners.md).

## The changes since b454166, reviewed

Somebody who wrote none of them read the changes to the judges, the audit, the search and the fault tests, up to `599eb12`.
The planted bugs were read, but not run again.

**Looser than they had to be, and tightened.** The system passes each.

| Change | Now |
| --- | --- |
| In a pipeline, the lab and the audit let one stage that was in time excuse all others. | It excuses their wait, but not the `elapsed_s` of their own receipts. |
| The simulator did not judge admission in a round that another stage had aborted. | It judges every stage's own verdict (400 seeds each of `training` and `ring`). |
| The audit let any hand-in that was answered `stale` be replaced. | Only if the trainer handed in on another state. |
| The audit excused refusals in any abort whose dropped peers split evenly. | Only if the receipt says that it is a tie. |
| Every hostile search jumped over the due times after the deadline. | The two with one slice and no fault, and the batched one with a fault, visit them all again. |
| No search gave a lone member bad memory. | Only the scopes with a guest leave that out. |
| A takeover could move the hard end by the core's own `RecordEvery`. | The test has its own 500 ms. |
| The test of clipped gradients had a target that needs no loss. | It also runs at the coarsest bits. |

**Right, and as strict or stricter.**

- The simulator's pump paces fetches, as a real peer's already did.
- A sketch that comes after the round's verdict is no witness, as no conductor could heed it. A suspect's sketch now is one.
- The excuses `inVain` and `wasSuspect` are gone, the judge looks past aborts for a sketch, and an owner in any stage makes an abort a fault.
- Guests may own slices, but only if the receipt names them. Excerpts are held against the stored receipt.
- The third-replica test was wrong: a faulty trainer that has just loaded the true state has a true gradient. It now compares the weights of each step that counts it.
- A cut that a flow crosses need no longer cost its member the round, but it must be gone from the layout.

**Still looser than at `b454166`.**

- **A pipeline's round is timed from outside only together with the other stages'.** The promise changed with [all or none](69-all-stages-or-none.md).
  Its own time is the receipt's word. Only the simulator times it independently.
- **An organiser ends ties in the simulator**, knowing who is faulty. The promise changed, since no seat may win a tie. But it also
  revokes a sound replica that is stuck for 40 s, or whose rounding has added up in a story without saves. Without those two excuses 2 of 1,000 `ties` seeds
  stall (5441 and 5921), and none of 300 of `training` or `archive`. In 5921 the revoked peer had the only state, and the judge puts that loss down to faults.
  The stuck replica is [no longer revoked](90-the-last-seeds-again.md#the-simulated-organiser).
- **After a takeover the hard end may come 500 ms early**, but no longer late. A conductor that no peer heard for 3 s no longer counts as
  having led, and its test is gone. Both follow from [the record](55-the-round-record.md). The judges' own rule is unchanged.
- **A rough line's window grows with its path.** Eight frames cannot fill a long, fast path, and the floor assumes that it is full, as TCP would have it.
  But it is an easier workload: with the old window 4 of the seeds 1 to 40 take 1.9 to 2.1 times their floor.
- **The four other hostile searches** still jump over those due times. The deadline of all searches is now 2.2 s.
- **With a target, a part may be sent again after a takeover**, to another owner or in another coding. Without one the rule is as it was.
- **Three seeds in five used a lossy codec, and now use none.** The tests tell `averaging`, `training` and `attrition` with a target, but not `archive` or `beginning`.
  Of 200 seeds of those, `archive` 157 fails: a joiner's fetches of a small state take up to 20 s, and it never gets in.
- **A pinned seed proves less than it seems**, as each change of timing retells its story. `ties` 3001544 passes for that reason alone.
- **Unit tests went with their rules**, and some stories have no direct heir: that a cut passes for neither a jam nor a fallen uplink, that
  a stalled flow is no alibi, that a fetch is not judged by its start, and the two on the choice of probes.
- `scripts/test` runs at most eight swarms at once, after two tests failed on a starved machine. Their limits are unchanged.

## The changes since 63a3790, reviewed

Somebody who wrote none of them read the changes to the judges, the stories and the existing tests, up to `f97342b`.
An earlier review of a part had already tightened three of them (`329daa0`, `b3cc533`, `7c7fd0a`).

| Change | Old test wrong? | Verdict |
| --- | --- | --- |
| A step of `attrition` may abort if most of its stage has died (`8de55b4`). | Yes: the quorum demands that abort. | Stands. The shortfall is judged, and no survivor may be among the missing. |
| A stage that has lost all its peers need not commit (`2d79272`). | Yes. | Stands as tightened: faults must have struck them all, and no stage may have had a peer to spare. |
| A follower's wrong snapshot counts as a vote (`cdacd00`). | The promise changed. | Stands. The simulated organiser no longer revokes a stuck replica, which is stricter. |
| That vote may come late (`ddd5a5b`). | The promise changed. | **Too loose.** It also excused a tie over a state that the follower had long replaced. The excuse now ends with the step of its next load, and 5,000 `ties` seeds of 5,000 pass. |
| The lone owner of `guests` has a faster uplink with a target (`895437a`). | Yes: no protocol could have sent its results in time. | Stands as tightened: the uplink grows only with the peers that it must serve. |
| An early hand-in does not start the clock (`9604527`). | The promise changed. | Stands as tightened: the lab times it from the end of its stage's microbatches. |
| A crowd stays for 30 s after its script (`958c27a`). | Yes: deaths can draw the last step out. | Stands as tightened: only a retry excuses that. |
| A shaped link works off its queue at the new rate (`4144a27`). | Yes: it dropped everything for seconds after a throttle. | Stands. |
| A simulated answer after a silence counts as a byte received (`bf9ba0d`). | Yes: an answer is bytes on a real line too. | Stands. |
| `ties` runs 66 seeds in place of 40 (`4f2dd97`). | Its count of ties was near chance. | Stands. The old seeds are among them, and no limit changed. |
| Only odd seeds preview their hand-ins without a target (`3402f93`). | No. It was done so that `ties` 3001544 keeps its story. | It hides nothing that we could find. With the even seeds previewing instead, every pinned seed passes, and so do 1,000 of `ties`. |
| A refused peer is looked for in the first step (`774be6f`). | Yes: a plan may leave it out of the second. | Stands. The first step's drops are demanded exactly. |
| The reference of `test_slow_lines.py` looks ahead (`89c82ff`). | The method changed. | Stands, with the same tolerance and one more check. |
| The audit knows a follower's vote, prompt or late (`698fd07`, `418f67d`). | The promise changed. | Stands. The receipt must name a tie, and the record must show camps of equal size. Only the new trials excuse a lone member. |
| An outline is held to the planner in four more kinds of stage (`9ec5731`). | No. | Stands. The old stages keep their limits. |

The other changes follow a changed rule or signature in a unit test, or only add cases.

**Still looser than at `63a3790`.**

- **A pipeline with large states keeps less.** `TestAPipelineKeepsWhatARollbackMayNeed` changed with [that trade](95-three-states.md). Only an archive that answers
  holds the thinning back, so 5 s of silence, or a new leader that has yet to hear it, is enough to let results go. A rollback then goes further back, as the promises allow.
- **All three judges take the peer's word that a hand-in was early.** The audit also starts its clock at the first hand-in that is not, however late that comes. No trial of its makes them all late.
- **The audit's late dissent** does not ask whether the follower has reloaded since its last save, as the simulator now does.
- The search of fair rounds with a target has one fault, as two took too long (`d083ca5`).

### What the review found in the system

**What a revoked guest had reduced could still be committed.** The round tried again only if that guest had owned a slice in the open attempt, under this leader.
But the members may have resumed the result of an earlier attempt, and a successor does not know who owned before it. The search could see neither, as its model shared the
assumption. A guest's revocation now always costs one retry (`bfbf589`). `TestAGuestThatNoLongerOwnsMayStillHaveReducedTheResult` failed in both ways before.

We found no other wrong answer or lost data in previews, drafts, corrections, the thinning of states or the followers' votes. That was by reading alone.

### The planted bugs, run again

**The simulator caught 80 of its 81, and now the last one too. The search caught all 43.** They ran on `6c762e0` and on builds shortly after it, on an overloaded machine.
Without a bug, 21 of the search's 22 scopes passed on `6c762e0`, and there was no time for "fair with mirrors, two faults". The four with a guest passed again on `bfbf589`.

- **"A new conductor gives a plan the step that the old one had dealt" was no longer caught**, in 4,000 `training` seeds and over 1,000 each of `ring`, `overlap` and `idling`.
  The judge saw it only when a hand-in of the old plan was committed under the new one. Seed 1226 still reaches the bug, but another stage aborts that step, and [all now abort with it](69-all-stages-or-none.md).
  That does not make the bug harmless, so the judge now looks at the plan itself: it must spare a step that a running peer had begun before the takeover.
  Seed 1226 catches the bug again, and is the only one of the 4,000 that does. Without the bug, 13,500 runs of eight stories pass.
- "Results go before any snapshot contains them" is first caught by seed 3410, of the 4,000 that are tried.
- The search caught "time to send again is not given" for the wrong reason. Its model asked the core for the last call by way of an allowance, so the bug moved the model. It now asks directly.
- `beginning` 99 failed without any bug. A peer woke and asked to fix first weights that had given way meanwhile. The ledger ignores such a request, but the judge counted its copies.
  It now judges only requests for the weights that the ledger names, and still catches all four bugs of that story. The reviewer made this change, so somebody else has checked it, below.

### The reviewer's own changes, reviewed

The old judge of first weights was wrong, and `9e81f9c` stands: it skips only requests that the ledger ignores, and the story's four planted bugs were caught again.
The late vote (`4ef4978`) and the revoked guest (`bfbf589`) replace rules that were too lenient with stricter ones, and the audit's slow reader (`dd1bedf`) only adds a trial.
The other four (`8fe572f`, `165758a`, `89681ec`, `1659972`) loosen no rule and drop no scope, though the search still takes its last call from the product, up to a second before the hard end.

**`archive` 7203395 failed, and the judge was wrong.** A follower's wrong snapshot contradicted a lone replica, and nobody handed in for the next step. In the step after that, its dissent
made a tie with a sound newcomer. Nothing had been elected meanwhile, so the system could not know who was right. The follower had died by then, and the organiser must revoke it, as in any tie with a peer that is gone.
A late vote now outlasts an aborted step without a sketch, a tie or a rollback, if a lone replica was heard in its own step. The seed is pinned, and the ten planted bugs of drift and ties are still caught.
`training` 88300 then failed in the same way, after a step in which the lone replica had elected itself while the follower restarted. Somebody else checked both changes. The first stands.
The second was too loose, and has the reviewer's conditions: no two replicas were heard since, the follower was not outvoted, and it had not reloaded while it saved.
The review also found that **a dissenter does not reload when it is refused**, but only after its next vote. That cost one more tied step, and was [mended later](bugs/refused-dissenter-reloads-late.md).
