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

`scripts/corrupt-ledger` runs three real processes that commit, prune and list receipts all the time. It damages the
database or the log in seven ways, from one bit to a file cut short. The machine's load was 25 to 35 on 32 cores.

| | Corruptions | Of the leader | Reported as damage | Changed receipts served | Crashes |
| --- | --- | --- | --- | --- | --- |
| while it, or all, are down | 200 | 136 | 172 | 0 | 0 |
| while all run, with checks alone | 200 | 132 | 150 | 0 | **57** |
| while all run, restarting in place | 500 | 337 | 393 | 0 | 0 |

All three served again after each. Damage to a free page changes nothing, and is not reported. Nor is damage to a file
that is replaced before anybody reads it, or a log that has only lost its last entries, which passes for an old disk.

Every seventh bit of a small database was flipped in turn (`go test ./internal/ledger -run Flipped -bit-stride 7`).
7,883 flips were found. After each of the other 29,026, etcd read the same records and members as before.

Verifying 300 MB takes 0.6 s (`BenchmarkVerify`). The scrub rests fifty times as long as it took, so it looks at a small
ledger every second, and at a full one every half minute. At a round trip of 100 ms a commit took 109 ms before and
after. The machine was too busy to see less than a few milliseconds.

## Damage under a running etcd

I expected the scrub to be first. It often is not: etcd maps the file into memory, and a busy member touches a damaged
page within milliseconds. It then panics with its locks held, so it cannot even be stopped. Of those 57 crashes, 41 were
on goroutines that etcd lends out, such as for our reads, 14 in its jobs, and 2 in its commits.

A parent process that restarts the coordinator would cover everything, but then pausing or measuring "the coordinator"
would hit the wrong process. Instead all three kinds now end in one hook of etcd's logger. If the files are indeed
damaged, the process replaces itself, with the same ID. Any other panic takes its course.

**That is not complete.** After 300 corruptions without a crash, the audit's first try at cutting the leader's database
short did crash it. In a quiet run, the first to touch the page can be a goroutine of etcd's that looks up the storage
version every four seconds, and nothing of ours runs on it. I found no way to reach it. The trial now allows that one
stack, and still fails on any other. It did not recur in the next seven runs. systemd restarts such a coordinator, and it
then replaces its copy.

## What the tests found in my first version

- A record's checksum in the log leaves out its type. With the first record's type changed, the log was read without
  an error, as that of member 0 in cluster 0. `TestALogRecordOfAnotherTypeIsNoticedOrHarmless` tries every type on
  every record.
- I thought that every missing entry must be noticed, and eight were not. They were deletions at the very revision
  of a compaction, which etcd keeps and never uses. The tests now compare what etcd makes of the file.

## What is still assumed

- A damaged disk is the one bad disk that the ledger allows for. With two of three, it waits and says so.
- The leader's manifest is believed. A leader whose records differ, yet pass every check, would put both followers in
  quarantine. The run would stop, and nothing would be overwritten without `--force`.
- If the log holds no transaction since its snapshot, a database that has lost its last transactions whole passes for
  sound until the next manifest.
- A lone coordinator cannot tell a log that has lost its last 100 ms from one that never had them.
- The checksums are against accidents. Whoever can write the files has the run's key anyway.
