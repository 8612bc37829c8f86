# A ledger that rots

## The problem

[The ledger](06-the-ledger.md) distrusted a disk's age, and nothing else. etcd checksums its log, but not its database.
With all three coordinators down, one bit of a receipt's digest was flipped in the leader's database. After the restart
it was served. And since the leader's log was the longest, the others copied its database over their own. The first
version of `TestRandomCorruption` showed all three serving `eigest of 6`. A damaged page instead made bbolt panic at
every start.

The false assumption was that a file which opens holds what was written to it. So now a copy must prove that it is
sound before etcd sees it, wherever it comes from. One that cannot counts as an empty disk, which we already knew how to
handle.

## Options

Only the last was built. The others were judged by reading etcd's source.

| Option | Why not |
| --- | --- |
| A checksum in each value, and no more | It misses a record that is gone, a changed version or member, and every panic. |
| Replicas vote on a hash, as etcd's own corruption check does | It needs etcd running on the bad file, and three that run. It cannot judge a backup, or a run with one coordinator. With two up, it cannot say which is wrong. |
| One running digest, updated by each commit | Every commit would read and write one key, so stages could no longer commit side by side in one round trip. |
| A hash of the file, beside it | A crash parts the two. etcd's hook for writing within its commit is private. |
| Treat the database as scratch, and rebuild it from a checksummed snapshot and the log | It would even heal a lone coordinator. But it doubles the disk, and the log would be as long as the snapshot is old, while each failover reads the log. |
| **Each copy proves itself, against a digest that the leader has put through the log** | |

## How a copy proves itself

- **Pages** (`boltfile`). bbolt's own check walks the file with the code that panics on it. So we read the file ourselves,
  in 250 lines, with every offset checked. bbolt packs a page without gaps, so insisting on that exposes a changed count.
- **Records** (`integrity`). Each value ends in 64 bits of xxHash over its key and itself. That is added and removed
  in `store.Try`, which every transaction passes, so package `records` knows nothing of it.
- **Missing records.** Every transaction ends by writing a marker, and once a minute the leader writes a manifest: a
  digest of all its records as of a revision. etcd's history is compacted only up to that. So a database is the
  manifest's records, followed by whole transactions without a gap. Each replica holds its own records against the
  leader's digest, which is the comparison between replicas. It needs no call of its own.
- **The end.** A database that has lost its last transactions is consistent in itself. But each marker is random, so the
  last must be that of the last transaction in the log that the database claims to have applied.
- **etcd's bookkeeping** (`verify.go`). The members must be those of the log, and a member's ID now ends in a checksum
  of its URL. Every other entry must be one that etcd writes.

This runs before each start, before a copy is sent, when one arrives (by our route or etcd's), before a backup and a
restore, and all the time as a scrub.

One case needed more. etcd judges a commit's conditions on each replica separately. A leader with a damaged `first-step`
would say "stored" to a receipt that both followers refuse. So each transaction also reads what its conditions look at,
and its verdict is believed only if those records are sound.

## Measured

`scripts/checks/corrupt-ledger` runs three real processes that commit, prune and list receipts all the time. It damages the
database or the log in seven ways, from one bit to a file cut short. The machine's load was 25 to 35 on 32 cores,
and far higher for the last two rows.

| | Corruptions | Of the leader | Reported as damage | Changed receipts served | Crashes |
| --- | --- | --- | --- | --- | --- |
| while it, or all, are down | 200 | 136 | 172 | 0 | 0 |
| while all run, with checks alone | 200 | 132 | 150 | 0 | **57** |
| while all run, restarting in place | 500 | 337 | 393 | 0 | 0 |
| while it, or all, are down, with the supervisor | 200 | 135 | 167 | 0 | 0 |
| while all run, with the supervisor | 200 | 135 | 146 | 0 | 0 |

All three served again after each. Damage to a free page changes nothing, and is not reported. Nor is damage to a file
that is replaced before anybody reads it, or a log that has only lost its last entries, which passes for an old disk.

Every seventh bit of a small database was flipped in turn (`go test ./internal/ledger -run Flipped -bit-stride 7`).
7,883 flips were found. After each of the other 29,026, etcd read the same records and members as before.

Verifying 300 MB takes 0.6 s (`BenchmarkVerify`). The scrub rests a second for each 10 MB, so it looks at a small
ledger every second, and at a full one every half minute. At a round trip of 100 ms a commit took 109 ms before and
after. The machine was too busy to see less than a few milliseconds.

## Damage under a running etcd

I expected the scrub to be first. It often is not: etcd maps the file into memory, and a busy member touches a damaged
page within milliseconds. It then panics with its locks held, so it cannot even be stopped. Of those 57 crashes, 41 were
on goroutines that etcd lends out, such as for our reads, 14 in its jobs, and 2 in its commits.

The first answer hooked all three kinds through etcd's logger, and replaced the process in place. It passed 500
corruptions. Then the audit cut a quiet leader's database short, and it crashed in one run of eight, in a goroutine of
etcd's that looks up the storage version every four seconds. The trial was changed to allow that stack, which was wrong.
The false assumption was that we could list the readers. Nor would a list do: a page that points to itself overflows the
stack, and Go lets nobody recover from that.

Made strict again, the trial passed 72 times on the old build, as it strikes at much the same moment of those four
seconds. So a second trial pauses the leader first, and all timers are due at once. That crashed it in 4 runs of 8.

Only the last of these was built.

| Option | Why not |
| --- | --- |
| Keep etcd from reading a shared mapping | bbolt has no other way to read, and a private mapping follows the file too. A copy in memory is the scratch database above. |
| Go's crash monitor (`SetCrashOutput`) | It hears of the crash, but the process that the organiser started is dead, and its successor would be an orphan. |
| Hold the crash up at a full pipe, and `exec` from a thread outside Go's scheduler | It keeps one process ID, so that even SIGSTOP works. But it needs the runtime's private functions, and Linux. |
| Only etcd in a child | Every read and commit would cross a socket, and the ledger uses etcd's server directly throughout. |
| **The coordinator supervises a worker** | |

The parent passes the worker's log on, and holds Go's report of a crash back. If the files are damaged, or the goroutine
was in etcd's storage, it logs one plain line and starts a new worker, without `--force`. The second test is for a read
that fails only once. Any other crash is shown and ends both, because restarting after every one would hide bugs from
the tests. The hooks, our own commit loop and the restart in place are deleted.

Both trials then passed in 24 runs of 24, with a new worker after each of the 48 cuts. In `-live`, which now fails at
any crash or stack trace, a worker was restarted 49 times. In an earlier batch, one paused coordinator died without a
word. The shell that had started the audit in the background had ended just then, and paused processes were sent SIGHUP.
A paused `sleep` dies in the same way.

What that costs:

- **SIGSTOP cannot be passed on.** The lab pauses the process group, and the audit the child too. Whatever measures a
  coordinator looks for the worker. SIGTERM closes the worker's input, and Linux kills it with its parent.
- A killed coordinator's worker holds the ports for a moment after the parent is gone. So a worker first waits for a
  lock in the folder.
- A stuck process does not crash. So an overdue scrub reads the file without etcd, and a member in quarantine that does
  not stop within eight seconds ([now 40](bugs/a-slow-stop-passes-for-a-stuck-one.md)) panics on purpose. No test has produced either case.

The first strict run of `scripts/checks/corrupt-ledger -live` failed at the 14th corruption, with two damaged disks at once.
The scrub rested fifty times as long as it had taken, and the machine's load was in the hundreds. So a damaged log went
unseen for over four seconds, and the next disk was struck. The rest now depends on the size alone.

`TestTheStoreStaysBounded` failed once under that load too: the file was not shrunk. bbolt counts no freed page as free
while an older reader is open, and I believe that a slow scrub was one. Shrinking now goes by the bytes of the records.

## What a review found

Each was a failing test first.

- **A sound record in the wrong place was served**: step 1's receipt, for step 2. A checksum covers a record's own key,
  but nobody compared that with the key that was asked for. Nor does it cover the versions, on which some conditions rest.
  Now each read of the file is paired with the same read of etcd's index, which is in memory, and the two must agree.
- **A wrong leader could overwrite both sound copies.** This journal said that both followers would stop. But they
  scrub at different moments, so each in turn would have taken the leader's copy while the other made the majority. Now
  a majority must have the leader's digest before it admits anybody (`vouch.go`). A rejoin costs two more verifications.
- **A running member could lose its last transaction unnoticed**, just after it had taken a copy, when its log has no
  marker to compare. It could then have led, and been copied. Its file must now reach the revision that it has in memory.

## What the tests found in my first version

- A record's checksum in the log leaves out its type. With the first record's type changed, the log was read without
  an error, as that of member 0 in cluster 0. `TestALogRecordOfAnotherTypeIsNoticedOrHarmless` tries every type on
  every record.
- I thought that every missing entry must be noticed, and eight were not. They were deletions at the very revision
  of a compaction, which etcd keeps and never uses. The tests now compare what etcd makes of the file.

## What is still assumed

- A damaged disk is the one bad disk that the ledger allows for. With two of three, it waits and says so.
- The leader's manifest was believed, and two kinds of copy needed no majority's word. [What is left of that](bugs/leader-outvotes-sound-copies.md) is small.
- A database could lose its last transactions unnoticed. [That is mended](bugs/lost-last-transaction.md).
- A lone coordinator cannot tell a log that has lost its last 100 ms from one that never had them.
- The checksums are against accidents. Whoever can write the files has the run's key anyway.
