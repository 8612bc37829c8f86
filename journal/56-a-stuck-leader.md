# A leader that is alive and does nothing

**The problem.** A leader's standard error went to a pipe that nobody read. Rounds took 50 to 60 s against a hard end of
27.5, and nobody took over. Two assumptions were false: that writing a line takes no time, and that a coordinator whose
etcd member answers is at work. Raft and [the detector](37-failover.md) both watch the member. Neither watches the conductor.

Three tests with real processes came first, and all three failed by waiting out their patience:

| Test | Now takes |
| --- | --- |
| A coordinator, and a peer, whose log is a full pipe; another peer whose pipe is closed | 8 s |
| The leader of three keeps its lock for good, while one of the others is down | 8 s |
| The same in a run with one coordinator | 17 s |

## The log

Moving the conductor's lines out of the lock would have mended one caller. Peers log under their lock too, etcd has a
logger, and the supervisor copies its worker's lines. So the one place where all of them meet now never waits: standard
error is behind a queue of 1 MB. What does not fit is dropped and counted, and so is what a full disk refuses. The count
is logged at the gap. A program that exits waits 2 s for the queue. A daemon also ignores SIGPIPE, which used to end it when
the reader went away.

The price is that a process which is killed loses what is still queued. With a reader that keeps up, that is at most its last moment.

**Repeats.** "results are overdue" came at every tick. A rule for that line would have left "parts are overdue" and the next
one. A limit for each message would have cut `decided` in a run of 128 stages, and `dropped` when 40 peers fall at once. So
a repeat is the same message *about the same stage, step, peer or plan*. Five pass in 5 s, and one line counts the rest.

## The lead

Work that a leader must finish is now declared to a watchdog, with its patience: a turn of the conductor's loop, a turn
of the heartbeats to the peers, a write to the ledger, and the search for a plan. The watchdog shares no lock with them,
and does not care why one is overdue. It counts its own ticks and not the clock, so a process that was paused blames nobody.

What to do then had three candidates. Only the last was built.

| | Why not alone |
| --- | --- |
| Stop the heartbeats, so that the others' detector acts | The detector spares a new leader, and needs a majority *without* the leader. With one of three down, nobody would stand. |
| Exit, and be restarted | A coordinator that restarts while another is down [must wait for it](06-the-ledger.md). A stall of the conductor would become a stall of the ledger, and so would every false alarm. |
| Hand the lead over, and keep voting | A lone coordinator has nobody to hand over to, and a bug that one input sets off may catch all three in turn. |

So it hands over at once, which is cheap enough for a false alarm, and again whenever it is elected while stuck. After four
times its patience it also restarts, but only while it hears all the others. The successor is any that can be heard: etcd's own choice
is the one connected for longest, so two that are stuck could pass the lead between them for ever.

**What this does not catch.** A conductor that keeps turning and decides wrongly, or not at all, looks healthy. That is the
business of the hard end, the simulator and the search. A hung disk was not tried; it should end in raft's own timeout, or in the write's patience.

## The test of microbatches that sometimes failed

`TestMicrobatchesGoThroughAndWeighTheAverage` had once failed with "a new plan has taken over step 1". It passed 160 runs
alone and 300 at ten at a time, so looking for it was the work. In 12 swarms that were left idle, the only later survey was the trial after
the first rehearsal, some 3.5 s in, and it moved nobody. On a starved machine the rehearsal measures noise, and the trial
did move peers, in 42 swarms of 144. Starvation also delays the trainers until just then.

A plan may take over a step until the dealer has begun it, and the dealer hears of a trainer a moment after that has
sat down. The station then voided every sitting whose stage changed, even that of a trainer which had named no state and
had had no task. Had the same trainer asked a moment later, it would have been served. The API promises `stale` only
with a state, so the system was wrong and the test stays as it was. A sitting now remembers whether its trainer has a state.

| 20 swarms at once on 2 threads, with the race detector | Runs | Failed | Trainers told to ask again |
| --- | --- | --- | --- |
| Before | 100 | 14 | 27, none of which had had a task |
| After | 160 | 1 | 0 |

In the one failure left, a starved peer was silent for 3 s, and was rightly dropped.
