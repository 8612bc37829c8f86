# One planner in place of the rules

## The problem

The conductor had a rule for each seed that had failed, and a change of 0.07% in one constant changed which seeds failed.
At `b454166`, 14 of the attrition seeds 20001 to 21000 did: five left out a newcomer that could have made it, six aborted
near the hard end, and three overran a calm round. The false assumption was that a rule can act without asking what follows.

## The design

`planner` is pure. It makes up a few layouts, has [the forecast](61-one-forecast.md) price each, and takes the cheapest. The cost
is the round's end, plus its risk, plus a price for each member that it would omit.

| When | Candidates, each with and without mirrors |
| --- | --- |
| Before the round (`Cut`) | linked groups by the linear program; one butterfly, dealt to [as few as will do](82-head-starts.md) |
| An owner is gone (`Mend`) | its pieces go to their mirrors; they are dealt out anew |
| Twice a second (`Revise`) | those; the owners that hold the round up give away their ends |

Dealing gives each portion of chunks to the peer whose links would then be done soonest. A round under way changes its layout
only to gain a tenth of the time left and half a second. The same prices answer whether to let a peer in, whether to repair
before a silence is a death, and whom to leave out for a cut. `conductor/situation.go` is the only adapter.

## When is a member late?

| | Failed, of seeds 20001 to 21000 |
| --- | --- |
| The deadline, plus the forecast time of what it sends again, plus any wait for an owner | 8 |
| A *punctual* member is never late while its parts move, until the last call (kept) | 3 |

The first kept accounts, and they missed whatever nobody had thought of: above all an owner's own parts, which share its uplink
with the results that it serves. The second asks one question: could its uplink have sent the vector once between its hand-in
and the deadline? If so, any delay is the plan's. A straggler gets nothing by it, and neither does a peer whose parts stand still.

The three that are left are no lateness. In two, over half of the stage dies in one round, and
[the quorum](44-safe-defaults.md) forbids the commit that the judge asks for. In the third, four of twelve peers die, every good
owner among them, and the last repair ends just after the hard end.

## Wrong guesses

- **Moving slices on guessed rates.** A link that has never been full may be far faster than its guess. The first planner moved
  chunks away from such owners, and 12 of 2,500 seeds sent bytes twice for nothing. A move must now gain both by the guesses and
  if those links are boundless.
- **A successor's clock for hand-ins.** It dated every hand-in to its own start, so after a takeover nobody was punctual. That
  made the second rule above fail 18 seeds at first.
- **One chance of death for all silences.** Wi-Fi stalls for 1.5 s again and again, and each wrong presumption cost everybody a
  second download. A peer that has come back from a silence is now taken to have them at that rate.
- **Whoever can arrive in time may come back.** A peer with a full disk can, and was dropped and admitted 27 times in a step.
  The audit found that; the simulator had not.

## Where the rules went

| Deleted | The test that holds its story |
| --- | --- |
| `strongShares` | `TestSlackGoesToTheStrongOwners` |
| `withoutReturners` | `TestAPeerThatFetchesAMissedResultOwnsNothingUnlessItIsNeeded` |
| the choice of mirrors, `mirrorsAll` | `TestTheRiskDecidesWhatIsMirrored`, `TestAMirrorSparesThoseWhosePartsItHas` |
| `move.go` | `TestADeadOwnersPiecesGoToTheirMirrors`, `TestAGroupWithoutAStrongOwnerUsesAnothers` |
| `balance` | `TestAnOwnerIsLightenedOnlyIfItsLinkIsKnownToBeSlow` |
| `relieveStuck` | `TestOfTwoEquallySlowOwnersNeitherGetsAllTheWork`, `TestASlowOwnerLosesItsSlicesAndNotItsPlace` |
| `isWorthKeeping` | `TestACutMemberIsKeptUnlessMuchOfTheVectorWouldChangeHands` |
| `cheapRepair`, `hearAppeals` | `TestALateComerIsLetInIfItHasAClaimOrCostsLittle` |
| `isWaitingCostly` | `TestRepairRunsAheadOfTheVerdictOnlyWhereThatSavesTime` |
| `excuseLastParts`, the accounts of parts sent again | the simulator's attrition story |
| the alibi of a flow that had not stalled | none: its test went with it |

Three rules that were to go are still in the conductor, though they now read the estimator and the forecast: the quarantine of a
link that is too slow for the deadline, the return after a hiccup, and the blame for an owner that is stuck on something
other than its link. The forecast knows only links and one round, and these are about time between rounds, or about disks.

## Results

[The latest](#the-latest-results) are at the end. These are wait / floor, from `swarmweave lab run SCENARIO --seed N`, on machines of 8 cores. They are of `d849f2e`, but for the main job,
which is of `7261c8f`. In this table every round committed, with no violation and nobody omitted. † means that the lab marked the run overloaded.
The last column is [journal 47's](47-membership-closes-once.md#results), from other machines, so small differences mean nothing.

| Run | Median | Worst, by seed | Bars | Before |
| --- | --- | --- | --- | --- |
| `attrition-80`, seeds 401 to 405 | 1.26 | **1.80**, 1.55, 1.39, **1.71**, 1.45 | 1.3 and 1.65 | |
| `attrition-56`, seeds 406 to 410 | 1.35 | 1.60, 1.60, 1.65, 1.67, 1.61 | 1.45 and 1.85 | |
| `attrition-80`, seeds 201 to 205 | 1.20 | 1.43, 1.43, 1.35, 1.57, 1.45 | 1.3 and 1.65 | 1.20, worst 1.74 |
| `attrition-80`, seed 216 | **1.36** | 1.54 | 1.3 and 1.65 | 1.30 and 1.70 |
| `attrition-56`, seeds 206 to 210 | 1.17 | 1.62, 1.54, 1.78, 1.72, 1.64 | 1.45 and 1.85 | 1.31, worst 1.66 |
| `attrition-80 --churn 39`, seeds 211 and 212 | 1.44, 1.70 | 1.51, **2.34** | 2.0 | 2.17, and two aborts |
| `attrition-56 --churn 45`, seeds 213 and 214 | 1.44, 1.55 | 1.72, 1.78 | 2.0 | 2.02, 2.59† |
| `last-owner-48`, seeds 41 to 43 | 1.05 | 19.0, 18.6, 18.7 s with the death; otherwise at most 11.4 s | 20 and 12.5 s | it stopped for good |
| `few-owners-120`, seeds 61 to 63, three machines each | | 18.3†, 18.3†, **23.0†** s | 22 s | 45 s |
| `commonweal-640`, seed 2027, 41 machines, from round 3 | **1.093†** (44.05 s) | p99 1.16†, worst 1.19† | 1.09 and 1.27 | 1.095†, p99 1.17† and 1.19† |

The main job's machines were 31 to 59% busy. Of all packets 0.7% were late, and 3.8% on the worst machine, which is why it has its mark.
In seed 63 of `few-owners-120` a tenth of the packets were late. Seeds 201 to 203, on six machines and `8f91488`, took at most 16.1, 19.7 and 16.2 s.
`real-stage-80` was not run again.

Once each, within the hour before that build: `owner-dies` took at most 44.7 s, `seven-deaths` 46.6 s, and `stale-drop` 6.8 s.
`stale-keep` took 24.6, 24.7, 24.9 and **25.2** s in four runs, and `b454166` 24.6 s in one.

**Short rounds have become slower, and cost more.** These ran in turn on one idle machine of 32 cores, and none was overloaded.
The six runs of `63a3790` took 23% more processor time. We have not profiled that.

| From round 3 | `b454166` | `63a3790` |
| --- | --- | --- |
| `commonweal-640-small --seed 71 --rounds 12`, median | 1.24, 1.22, 1.22 | 1.31, 1.25, 1.26 |
| Its worst of 80, against a bar of 1.5 for p99 | 1.40, 1.53, 1.40 | **1.66**, 1.47, **1.54** |
| `mixed-64-faults --seed 72 --rounds 10`, worst | 13.5, 13.2, 14.2 s | 12.8, 12.9, 13.2 s |

**The forecast** was within a tenth of the wait in 291 of the main job's 304 stage-rounds, in 190 of the 200 rounds of attrition,
and in 68 of `last-owner-48`'s 72. It misses where rounds are short or the machines are overloaded: 2 of 12 on `stale-keep`, where it lacks
half a second of starting up, and 40 of 150 on `few-owners-120`.

**The simulator** passes 99,992 of seeds 1 to 100,000 on `d849f2e`. One of the eight counted a wrong gradient, and [is mended](71-the-last-seeds.md#one-more-wrong-gradient).
On `63a3790` the other seven still fail, the attrition seeds 20001 to 21000 all pass, and so do 999 of 1,000 fresh ones. These still fail, and cost time or a place, but no right answer:

| Seeds | What happens |
| --- | --- |
| `training` 48856, 81530, 84103 | Sound replicas are refused after some 50 steps or more. It looks like [the tie by rounding](71-the-last-seeds.md#what-still-fails), but was not traced. |
| `training` 30899, 43153 | The run makes no progress after the faults. Not traced. |
| `averaging` 49239 | A successor that was paused as it took a stage over drops a member whose hand-in it has yet to hear of. |
| `averaging` 52629 | A member is dropped as late just after a slow owner was relieved, with no time to send again. |
| `attrition` 60489 | A sound slow member is dropped as late. Not traced. |
| `attrition` 50015, on `e4759d5` | Eight of 14 peers die, with 99% of the weight. The quorum forbids the commit that the judge asks for. |
| `rough` 3172, 3247 and about one in a hundred | A round takes twice its floor. Mostly a stall on Wi-Fi is presumed a death, and the result is sent twice. |

**The soaks omit peers, which `b454166` did not.** Of five runs of `lab soak --minutes 30 --peers 48` on `d849f2e`, two were lost with their machines.
Seeds 521, 523 and 524 had no violation, but omitted somebody in 10 of their 1,162 rounds.

| Rounds | Cause |
| --- | --- |
| 2 | All coordinators restarted, and the new leader missed some sketches. `2fee9fb` mends that. |
| 4 | A throttled uplink had recovered, and its peer was dropped or kept out as too slow (seed 524, rounds 24, 122, 123 and 227). The leader offers such a link what the deadline needs. But the sender now has a budget of its own, which probably climbs back too slowly. It should be told that floor. |
| 4 | The peer was out from the start of the round (521: 219; 523: 233 and 326; 524: 101). Not traced. |

**The code has grown.** By `shape`, the work of three packages with 1,746 branches and 156 constants was to be done with 1,100 and 70.

| | Branches | Constants |
| --- | --- | --- |
| `conductor` | 1,617 | 80 |
| `commit` | 167 | 7 |
| `forecast` and `planner` | 346 | 18 |
| `bandwidth`, `estimator` and `pacing` | 438 | 68 |
| All, at `9a9bfd4` | 2,568 | 173 |

Some of that is new work: guests, ties, the round record, targets and large stages. But the planner replaced only the rules about slices and mirrors.
What the conductor has most of is rules about who has been heard and since when, and no forecast of links can replace those.

## The latest results

These come after the mends of journals [84](84-the-tail-of-the-planner.md), [86](86-a-line-that-falls-and-comes-back.md), [90](90-the-last-seeds-again.md) and [98](98-bytes-in-the-way.md).
In every run every round committed, with no violation and nobody omitted. [Journal 99](99-where-the-bars-stand.md) has the short rounds. The main job was not run again.

| Run | Build | Median | Worst | Bars |
| --- | --- | --- | --- | --- |
| `attrition-80`, seeds 401, 404 and 216 | shortly before `e684389` | 1.20, 1.29, 1.30 | 1.48, 1.44, 1.55 | 1.3 and 1.65 |
| `attrition-80 --churn 39`, seed 211 | the same | 1.39 | 1.88 | 2.0 |
| The same, seed 212 | `ddd5a5b` | 1.58 | 1.82 | 2.0 |
| `attrition-56 --churn 45`, seeds 213 and 214, on 6 cores | `ddd5a5b` | 1.74, 1.55 | **2.12**, 1.83 | 2.0 |
| `lab soak --minutes 30 --peers 48`, seeds 521, 523, 524, 531 and 532 | `f97342b` | | | 1,923 rounds and 2,222 faults |

Three of the soaks overloaded their machines of 5 cores. A first try at seeds 212 to 214 had the peers' disks in a `/dev/shm` that was too small. One run ended for want of room, and in the others
9 of 16 rounds aborted as their owners fell away one by one. That is how full disks would show, but no log said so, and the abort advised opening a port. Both now name the disk.

**The simulator**, with the product of `f97342b`, passes the attrition seeds 20001 to 21000, 1,000 fresh ones, and those that journal 47 lists. Of seeds 1 to 100,000, one failed: `training` 88300,
where [the judge was wrong](09-the-audit.md#the-reviewers-own-changes-reviewed) about a tie. It passes under the mended judge, under which 60,000 of those seeds ran.
