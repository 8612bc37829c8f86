# Failover: agree on a successor, instead of drawing lots

## The problem

The main job's p99 is the round in which the leading coordinator is killed. On an 80-peer cut of it, the next one
conducted after 4.28, 1.68, 4.01, 2.38 and 4.29 s. A killed machine closes nothing, so only silence tells. Raft then
waits a random 1 to 2 s, and takes two round trips to elect. Between Frankfurt and Tokyo that is 450 ms, in which the
other follower often stands too. The winner took three more round trips before it conducted.

## What we do

- Coordinators that have caught up send each other a *pulse* every 50 ms (now a heartbeat, in `detector.go` and `monitor.go`).
- A follower that has had none from the leader for 470 ms adds a *doubt* to its own: where its log ends, and its round
  trip to a majority.
- At 700 ms, if a majority doubts and nobody in earshot still hears the leader, the fittest stands: the longest log,
  then the nearest. It does so by raft's own message for handing over. The votes are raft's, so no promise rests on this.
- The winner's claim goes out right behind raft's first probe, and it reads plans and receipts from its own copy
  (`takeover.go`). So one round trip elects, and one more claims.

Three brakes leave doubtful cases to raft, whose timing is unchanged. A leader is spared for its first 5 s. Patience is
twice the longest recent gap in its pulses, if that is more. And time in which a follower itself stood still does not count.

## Options

`lab run` with four peers, and coordinators in Virginia, Frankfurt and Tokyo (90, 143 and 223 ms), then Oregon and
Singapore too. The leader is killed 12 times, and returns after 4 s. From the kill to "conducting", median / worst, s:

| | 3 coordinators | 5 | 3, with 3% loss |
| --- | --- | --- | --- |
| raft alone, as before | 2.46 / 4.65 | 1.84 / 2.16 | 2.68 / 6.13 |
| raft with half the timeout | 1.69 / 3.94 | 1.34 / 2.11 | |
| an agreed successor | 1.34 / 1.68 | 1.16 / 1.18 | |
| ... that reads its own copy | 1.23 / 1.44 | 1.04 / 1.08 | |
| ... and claims behind the probe (kept) | **1.10 / 1.23** | **0.98 / 1.02** | **1.10 / 1.27** |

A shorter timeout moves the median but keeps the tail. On the 80 peers, the five kills now take 0.99, 0.99, 1.14, 1.23
and 1.27 s.

## What it costs

Changes of leader. Every round committed in each of these runs.

| The leader is | raft alone | now |
| --- | --- | --- |
| paused for 0.3 or 0.5 s, 6 times each | 0 | 0 |
| paused for 0.7 or 1 s, 6 times each | 0 | **12**, conducting after 0.96 to 1.13 s |
| paused for 1.5 or 2 s, 6 times each | 9, after 1.8 to 3.6 s | 12, after 0.95 to 1.26 s |
| cut off for 0.3 s, 6 times | 0 | 0 |
| the target of 12 cuts from one coordinator, one way or both (some name itself, and cut nothing) | 0 | 0 |
| heard by nobody for 6 s, 10 times | 10, after 1.65 to 3.76 s | 10, after 0.89 to 1.17 s |
| throttled to 2 Mbit/s under 80 peers, 4 times for 20 s | 0 | 0 |
| starved: the whole lab at nice 19 on a core with two busy loops, for 150 s | 0 | 0 |

So a pause of 0.7 to about 1.2 s now costs a takeover, where it used to be waited out. Nothing that notices a silent
death within 0.7 s can avoid that. No pause or cut led to more than one new epoch.

With [10,000 volunteers](28-ten-thousand.md) on two machines of 8 cores, and all five coordinators on a third, the only
change of leader in each run was the one after the kill. Seconds from it:

| | to "conducting" | to the first / median / last stage's receipt | steps committed |
| --- | --- | --- | --- |
| raft alone | 1.2 | 3.2 / 4.5 / 6.1 | 1,000 of 1,000 |
| now, first run | 1.5 | 26 / 38 / 46 | **63 of 984** |
| now, second run | 0.8 | 1.8 / 2.3 / 7.4 | 1,000 of 1,000 |

The first run fell behind while the crowd was still joining, before anyone stood, and never caught up. Its busiest
machine was 92% busy, against 74% in the others. I did not find the cause, and one run of raft alone cannot rule out
this change. With everything on one machine of 8 cores, both designs collapsed: raft alone went through 4 epochs and the
new one through 7, in which no successor ever stood by agreement.

## What failed

- **Two stood at once** in 7 of the first 10 failovers of five, which took up to 2.5 s. One follower was still
  listening on a line to a neighbour that had since lost power and restarted. I had trusted the read timeout of etcd's
  `NewTimeoutTransport`, which never applies: it sets `Dial`, and Go prefers the `DialContext` that is set too. A line
  now hangs up after 3 s of quiet. The same flaw stalled a copy of the database from a machine that vanishes. In a
  namespace whose link was taken down, a call ended after 167 s; with TCP probes it takes 8 s.
- **Hurrying the claim did nothing at first.** The message named `Term()`, which in etcd is that of the last entry
  applied, so raft dropped it as stale.

## A run that never formed

`TestAForcedOldDiskLosesNoReceipt` once found no leader for 60 s on a loaded machine, while it set up its three members.
It was a real fault, in two parts, read from the log. The founder stopped itself a second after its first joiner came.
That happens if the joiner applies its own promotion first: the founder then sees two voters there and one at home, and
takes its own disk for an old one. The second joiner, a learner, went on naming the founder as its leader, which kept
the founder from comparing logs, for ever. Now a founder knows its own joiners by the cluster ID
(`TestAFounderIsNotOutgrownByItsOwnJoiner`, which failed before), and a learner gives up a leader that is gone
(`TestALearnerGivesUpALeaderThatIsGone`).

## Still open

- A second death within 5 s, or a death within about 20 s of a long gap, takes as long as before.
- A doubt reads the log from disk, because etcd does not tell where it ends. If that is slow, raft's election comes first.
- If followers are cut from each other just as the leader dies, two of five may stand. Raft then sorts it out.
