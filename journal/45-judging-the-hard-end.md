# Judging the hard end, and many deaths in a round

At its true size a stage sees about seven deaths in a round. Under that, rounds ran for minutes and dropped sound peers
one after another. Three judges had a rule for the deadline, and none of them objected. This page says why, what they
check now, and how often the new checks fail the protocol that had the collapse. All figures are of that protocol,
from before 25bb6c4.
Those of real processes are from a busy machine, so read them as passes and failures, not as speeds.

## Why nobody saw it

All three made the same false assumption as the protocol: that each death may add its own time.

| | It allowed | So |
| --- | --- | --- |
| the lab's judge | 5 s and a whole butterfly for each retry that had a cause, and a dropped peer was a cause | each sound peer that the collapse dropped bought it 45 s more |
| the simulator | 5 s for each fault, from the start of the present conductor's term | the same. And its rounds took a fraction of a second, so a second download cost nothing |
| the audit | 2 s for each attempt; aborts and trials with elections were not judged | the same |

The hard end is a bound that no fault stretches: 1.5 deadlines + 5 s from the first hand-in, less the time without a
leader. The old rules stay beside it, because they are tighter when there are few faults. On `attrition-56`, the lab now
says of round 2: "still undecided after 341.1 s with a leader; its hard end is at 110.0 s".

## What is time without a leader?

It is the one excuse left, so it must not be generous.

- **The lab** first used its old estimate: 10 s for the loss of any coordinator, even a follower. That is fine as an
  allowance, but wrong in a reported figure: a failover that we then measured took about 1.3 s, so `decided_s` would
  have been 9 s too low. Now the lab asks the coordinators ten times a second. A leader counts as lost from the moment
  at which a fault takes it or its quorum away, until another is seen to lead and to hear peers. A system that falsely
  denies having a leader gains nothing, as the old rule still uses the estimate.
- **The simulator** had separate excuses for elections, pauses and blackouts. For the hard end one rule covers them: the
  conductor in office has heard no peer for more than 1 s. Outages of the ledger come on top. A new conductor does not
  restart the clock, but it answers only for hand-ins that it has heard of.
- **The audit** marks whole trials as elections. Within those, a second now counts if a coordinator was seen to lead
  at both its ends. So `mayhem` is judged for time at last.

## The simulator's story

The other stories could not show the collapse, since it needs a download that is long beside the 3 s in which a death
is noticed. So `attrition` keeps a real stage's proportions: a floor of 6 or 10 s, downlinks that need up to half of
that, peers that hand in late, and a deadline of 1.75, 2 or 3 floors. In each of three rounds 5 to 30% die, two in three
of them near the end of the uploads. A death is skipped if the survivors' own floor would be more than 1.25 times
the stage's, so that a commit is always possible.

**95 of 300 seeds fail.** The first broken rule was the hard end in 50, a sound peer left out in 42, and an older
rule in 3. With the rules on time turned off the same 95 fail: 78 leave out a sound peer, 16 abort, and one drops a
sound peer after the deaths. So no seed was merely slow. The rounds that did end took 2.0 floors at the median.

| Seeds that fail | | | |
| --- | --- | --- | --- |
| by deadline | 1.75 floors: 59 of 96 | 2 floors: 34 of 100 | 3 floors: 2 of 104 |
| by deaths | under 13%: 19 of 97 | 13 to 21%: 35 of 113 | 22% or more: 41 of 90 |
| by links | fast owners: 15 of 92 | modest owners: 44 of 103 | all alike, no room for mirrors: 36 of 105 |
| by groups | one: 30 of 142 | linked: 65 of 158 | |

The deadline matters more than the deaths do. The main job has three floors, which may be why it only showed a tail.

As a control, 60 shorter seeds of the first version, with no deaths, all passed, at a median of 1.25 floors. That is the figure to compare with, not 1:
the simulator's chunks are 512 bytes, so their heads weigh more than real ones.

The first version allowed groups of at most five or seven. One seed then failed in a round that had no death, with four
groups of three to six peers. So many groups exchange more than the flat butterfly by which we had sized the links, and real
groups have 16 peers or more, so we took that for unfair. The largest size that a seed allows is now nine or more.

In the older stories the hard end fails 4 of 1,500 seeds, all in `training`.

## The soak

`lab soak --attrition` does the same with real processes. A dead peer comes back after 4 to 8 s with an empty disk, and
so with a new identity. A new address for each would be closer to life, but half an hour of 64 peers would need some
2,000 network namespaces. One run of three minutes with 32 peers (seed 2) had five rounds: one aborted after 57 s, one
committed after 50 s against a hard end of 35 s, and two omitted sound peers.

## The audit

Its trial kills one to three of 12 peers in each of six steps, and pulls their cables first so that no reset is sent.
How slow should the links be, against its deadline of 6 s?

| Uplinks, Mbit/s | Largest group | Seeds that fail | |
| --- | --- | --- | --- |
| 2 to 5 | 4 | 3 of 3 | A calm step took 3.4 s, so with 3 s to notice a death it was past the deadline before any repair. |
| **2.5 to 6.25 (kept)** | 8 | 1 of 3 | It drops sound peers, but stays within the hard end. |
| 3 to 7.5 | 8 | 0 of 3 | |

The slowest links have since [come back](09-the-audit.md#the-changes-for-one-model-and-the-hard-end-reviewed), as a second swarm.
So the trial is a second opinion, and a much weaker detector than the simulator. One run of the 14 older swarms kept
the hard end of 14 s throughout; the slowest decision took 7.5 s.

## A commit before everybody has the result

If a round commits when three members hold the result, the wait is still right: it ends when the last eligible peer
holds the average, and `decided_s` ends at the first reply. Three checks were not.

- A member that died more than 5 s after the commit was reported as never having got its result, though its downlink
  might need 20 s. It now has those 5 s and the time for one download. That time comes from the scenario, so a system
  that withholds a result cannot lengthen it.
- The old rule on time gave a repair time only if it made a new attempt. After the membership has closed, none does.
  Each peer that a fault struck now allows for one repair.
- That rule also had no time for the last download, though the deadline bounds only uploads. It now allows until the
  last member's hand-in plus the slowest download, if that is later than the deadline.

All three are looser than before. The last two can never allow more than the hard end.

The lab's barrier between rounds would hide what such a rule costs: a slow downloader hands in late for the next step.
With `no_barrier`, each trainer takes its pause after its own result, and one that was left out first fetches every
average that it missed. On `slow-downlinks`, the rule that waits for all made 2.69 steps and 57.8 contributions a minute,
left nobody out, and had every kind of peer wait 19 s at the median. With the deadline halved, the first round of one run
in two omitted ten peers with nobody dead. So slow downlinks alone could start the collapse.

## The judge against the format

We read the format's definitions of eligibility, floor and wait against the code. Two things differed.

- A link that is too slow for more than 4 s excuses its peer. The format means too slow for 80% of the deadline, and the
  judge meant all of it. It was the stricter, so it could have reported omissions that are none.
- Those 4 s must come before the decision. For a member, the judge also counted time after it.

The format leaves two things open. Of equal sides of a cut, the one with more members stays eligible. A throttle lowers
the floor only if it begins before its peer has the result. Idled peers, early hand-ins and `target_s` are not judged,
as the system does not have them yet.

## Chains of takeovers

Training seeds 1902, 2642 and 7145 passed the hard end, each after five or more takeovers in one round. A successor took
all the time since a peer was last told the clock for time without a leader. That is false if the peer has missed a
conductor, under which the clock ran on. Each takeover also lost the time since the last pace.

- **Believing the peer that has heard most**, as far as the others allow, mended two of the three. In 7145 a conductor
  heard only peers that the one before it had not. It would also have given one liar more say.
- **Kept:** the clock stands still only for a gap of over 1 s that a follower of the very last conductor shows. The price
  is that a long outage with two elections at its end can abort the open round. Aborts went from 896 to 895 in 1,500
  training seeds, and from 896 to 898 in 5,000 averaging seeds.

A later sweep of training seeds found three more causes.

- In 48687 an election of 0.85 s passed for an outage, as the gap included the time since the last pace. That much is now allowed for.
- In 41344 only three of ten peers had been in the round, and they reached the successor after it had started a clock of its own.
  Late hellos now move the start back, without shortening anybody's time to upload, and the third that must bear a start out is
  counted among those who were in the round. The price is that a liar who is nearly alone in it can abort that one round of a takeover.
- In 22416 the judge was wrong. It excused the time before a new conductor first heard a stage, but forgot to if that
  conductor was replaced without ever hearing it.

Three seeds still fail, and we think that the judge is wrong in them. In averaging seed 19703 and training seed 7696 the
new conductor is cut off from a whole stage from its first moment, so it cannot know that a round is open; the judge
counts it as that stage's leader because it hears another. In training seed 2597 a restarted peer hands in weight 0 again,
which has the same name in every life, and the judge dates it from the first.
