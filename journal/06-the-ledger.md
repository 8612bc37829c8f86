# The ledger: etcd that does not vote with amnesia

## The problem

Raft assumes that a disk never forgets. Ours may: a machine is rebuilt, or restored from last night's image. Take
three coordinators. A receipt is confirmed on A and B while C lags. A goes down, and B returns on an old disk. B and C
are a majority that never heard of the receipt, so they elect a leader and decide the step again.
`TestAForcedOldDiskLosesNoReceipt` does just that with the safeguard off, and loses 3 of 6 confirmed receipts.

## What a coordinator does at every start

It opens its port but not its etcd member, and asks the others.

1. **Someone leads.** Its own disk is not trusted at all. The leader checks that it has a majority, removes the old
   identity, adds a learner and sends its database. The learner catches up and is promoted.
2. **Nobody leads.** It waits for enough logs to meet every majority twice: 3 of 3, or 4 of 5. The one that ends last
   then holds all that was confirmed, even if one disk lies. Whoever has less copies that log first. Each starts in a
   later election term than anyone reported, so a vote that it has forgotten elects nobody. If a voter is silent, those
   that run first move to such a term too, and report again.

Nothing carries over from one attempt to the next, so it may be killed anywhere. The price: with one of three gone for
good, a second that restarts waits for `--force`.

## Options

- **Joining.** etcd's own join asks each member in turn, with timeouts of 7 to 10 s, so one silent member would make
  it slow (read in its source, not measured). We write the member's folder ourselves from a copy of the database.
  `init` and `restore` use the same code.
- **A member that is behind, when nobody leads.** I first started it on its own log, with etcd's `CutPeer` hiding
  all but the freshest. Stopping a member then hung (`MendPeer` on an uncut connection starts its workers twice), and a
  member that the old disk had never heard of could not be cut at all. Copying the log has neither fault, and it lets
  an empty disk take part.
- **Commit in one round trip.** Each rule is a comparison that etcd makes inside the transaction. A plan's first step
  has a key, and so has its successor's, which holds "never" until that is stored. Stages share no key that they write.
- **Invite uses** are the number of times a key was written, so enrolments need not read it or queue.
- **Election timing**, at a 300 ms round trip, 36 failovers each:

  | tick x ticks | median, s | worst, s | split ballots |
  | --- | --- | --- | --- |
  | 50 ms x 20 (kept) | 2.1 | 4.1 | 7 |
  | 100 ms x 10 | 2.0 | 4.1 | 6 |
  | 50 ms x 30 | 2.8 | 10.5 | 7 |

  I guessed that finer ticks, or a wider range, would split fewer ballots. Neither did.

## Measured

Three members behind delaying proxies, on a busy machine (load 40 to 165 on 32 cores), with
`go test ./internal/ledger -run none -bench . -benchtime 10x` (12x for failovers). Median / worst, in seconds.

| round trip | 5 ms | 100 ms | 300 ms |
| --- | --- | --- | --- |
| commit, 8 stages at once, 8 kB each | 0.014 / 0.040 | 0.109 / 0.134 | 0.310 / 0.318 |
| leader's death to a new leader | 1.3 / 1.7 | 1.5 / 3.3 | 2.4 / 8.8 |
| ... to a new epoch | 1.3 / 1.7 | 1.8 / 3.4 | 3.0 / 9.4 |
| restart to voting, small store | 0.20 / 0.23 | 1.9 / 2.0 | 5.7 / 6.0 |
| 640 enrol at once (mean) | 0.6 | 0.5 | 0.9 |

So the aim of 2 s is met up to 100 ms, and missed at 300 ([until later](37-failover.md)). With 8 stages of 8 kB receipts the file stops growing at
540 MB (256 MB of receipts; flat from round 6,000 to 9,000). A restart copies all of it: 3 s on loopback, and by
arithmetic 43 s at 100 Mbit/s, during which the other two carry on.

`TestRealProcesses` pauses leaders, kills up to all coordinators, kills them again while they rejoin, and swaps in old
and empty disks. With `-faults 50` and seeds 2 to 5, on 3 and on 5 members, all 10,589 confirmed steps survived 400 faults.

## What failed

- **Overload fed itself.** With dozens of members under the race detector on six busy cores, most tests never
  finished. I changed three things at once: a stopped member's port holds etcd's calls instead of refusing them (it
  redials at once, with a handshake); knocks no longer pile up; and a slow learner no longer starts over. The same
  tests then finished, though the machine's other load was not the same. A leader starved for a second still steps
  down, which failed `TestFailoverAndReturn` once.
- **Raft silently drops a change of members** while another is under way. Joins sometimes lost 3 s, so promotions now
  queue with them.
- **The founder's first disk** knows of no others, and would be its own majority. So coordinators knock on each
  other's ports, a lone member listens for a second before it starts, and a joiner will not give up its log for such a one's.
  That left a hole while all the others were down, which [a later entry](23-the-lone-founder.md) closes.
- One long run stalled because a paused process had vanished. A repeat showed one dying of SIGHUP just as the shell
  that had launched the test exited, which is also when the first stalled. The test now reports how a process ended.

## The founder that was taken for its later self

A test run at a load of 50 died with `tocommit(16) is out of range [lastIndex(1)]`. Only a founder's first disk ends at
1, and that is the one log that starts without being compared, as it knows of nobody. Starved, it heard no knock in
time, and started under its old identity. We had kept such a founder from *answering*, but etcd lets anyone with the
cluster's ID talk raft to it. A heartbeat from a leader that remembered 16 entries crashed it.

It was worse than a crash. For some 150 ms, until it elects itself, it also votes. With the leader down and the third
lagging, it elected the third, and **3 of 6 confirmed receipts were lost**, in 6 runs of 6.
Both tests are in `races_test.go`; they start the member as if every question had timed out. The first gives the very
same panic, with the same numbers.

| Option (only the last was built) | |
| --- | --- |
| Listen longer | A timeout proves nothing, however long. |
| Let in only the members that it knows | A disk from while the second was a learner knows that identity, and dials it. |
| A new identity at each lone start | Its log mentions the old one, so it would have to be replayed first. |
| **A new cluster ID at each lone start** | etcd checks it on every connection, both ways, and the log stays as it is. |

So the ID is now a generation and a random *founding*. The price: a lone founder rewrites its folder when it starts, and
a learner that it had admitted starts over after 8 s. A run made for one does neither.

Reading the rest with the same question found four more. Each has a test that fails without its fix.

| Hole | Cost | Fix |
| --- | --- | --- |
| The best log ends in a removal that was never confirmed, so 3 of 4 logs pass for enough, where 4 of 5 are needed. | Confirmed writes | Enough of the former voters must answer too. |
| Of five, a paused leader completes a write with a forgotten acknowledgement and a member that was compared a moment before. This was a stated assumption. | A confirmed write | Running members move to a later term, then report. The test checks that move; it does not stage the loss. |
| A late request to be admitted removes one of two voters. The other's log then looks like a first disk, and loses to an older one with more voters. | Confirmed writes | It is refused. The test checks the refusal. |
| A learner holds no elections, so it never gives up a dead leader, and the others do not compare logs while it claims one. | The run, until someone restarts it | It asks that leader, and stops after 8 s. |

A wrong guess: etcd means to answer "forbidden" to a message for a replaced identity, on which the sender would stop
for good. I wrote a guard, but its test passed without it: in 3.7.4 the answer comes out as an internal error, by
accident. I took the guard out. Check this when etcd is upgraded.

After these changes, `-faults 50` with seeds 2 to 5 kept all 9,846 confirmed steps through 400 faults.

**The timeout in the same run** was a commit that etcd gave up after 7 s, in `TestTheStoreStaysBounded`. Nothing was
being tidied: that test tidies between its commits. It needs 1 s of CPU, and had taken 59 s. At the lowest priority,
beside a busy loop on one core, it also runs out of time. It failed on the same line again after these changes, at the lowest
priority and a load of 80. That line also follows the tidying, so I timed it: 2 to 3 ms there, and 9 to 22 ms when
starved, while commits at other steps took up to 1.6 s. Starved so, other tests fail too, on the old code and the new,
when a leader steps down under them. A coordinator repeats such a commit, and now the tests do too (see below).

But looking for a link did find a weakness. Shrinking the file blocks all writes and then waits for every reader, such as a
slow backup or a coordinator that rejoins; with a stalled copy, commits failed with that same message. Now a member
does not shrink while it sends a copy, or while it leads others.

## Tests that failed on a loaded machine

Six tests failed at loads of 50 to 100, and the end-to-end tests once exited without a word. There were five causes.

**A forked child held the log's lock.** The silent exit had left its log file behind: "failed to open WAL: file already
locked". Another test was forking just then, and a child shares every lock until it has started. etcd then calls
`os.Exit`. The ledger's own tests died the same way once while I measured. A member now waits for the lock, and etcd's
fatal errors panic, so that they are seen.

**A slow read stopped raft.** etcd asks again every 500 ms, takes the first answer and has room for a second. Each further
answer blocks its raft loop for 1 s, a whole election timeout. Only another read discards them, so one now follows any
read that took 1 s (`reads.go`). With ten reads on a follower, at a round trip of 560 ms:

| | raft stopped for 1 s | a read takes |
| --- | --- | --- |
| before | 10 times | 1.1 s |
| now | never | 2.0 s, as it queues behind the extra one |

Quicker reads are untouched. It is no full cure: a starved run of the whole package still had 7 such stops, against 15.
I cannot say how many of the failures it caused.

**The tests took "unknown" for a failure.** Most had failed on a commit that a change of leader cut short, or that etcd
gave up after 7 s. The ledger promises only that repeating it tells the outcome. The tests now repeat it, as a
coordinator does. A refusal still fails them.

**"It disturbed the leader" was a timed test in disguise.** Any election failed it, even one that starvation caused. Now
the two that stay never lose patience, so an election can only be the doing of the one that returns. It returns on four
kinds of disk, and since [a review](09-the-audit.md#the-last-changes-to-tests-reviewed) as the last leader too.
Two planted bugs are caught: starting on its own log, and standing once it has caught up.

**The tests starved each other.** On 32 cores Go runs 32 at once, with about a hundred members. Short of processor time,
a message between two of them took seconds, and runs did not form within the minute. Now at most eight run at once.
Whole runs of the package under the race detector, on 8 cores beside 16 busy loops, with `GOMAXPROCS=32`:

| | 32 tests at once | 8 |
| --- | --- | --- |
| before | 8 tests failed | one run died of the lock, one passed |
| now | 4 tests failed | 3 runs of 3 passed |

So under such starvation the cap does the most. Without the busy loops, ten runs in a row passed, in 39 to 51 s each.

## What is still assumed

- At most one bad disk between two moments at which all have caught up.
- A founding (below) is one of four million, drawn at random. A member takes part in fewer than 100 ballots that none
  of the compared logs has heard of.
- Loss of power is imitated here by SIGKILL and torn logs.
- A restore lifts the epoch by a million, or to a figure from the clock if that is more. Restoring one backup twice
  relies on that clock not going back.
