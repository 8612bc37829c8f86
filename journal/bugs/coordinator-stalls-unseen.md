# A coordinator that decides nothing, or whose disk hangs, was suspected of stopping the run unseen

**Refuted.** HANG, for the first two of these. The third was not tried again, nor the last at its full size.

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

- **A conductor that keeps turning and decides nothing** passes the watchdog, but not `status`: that says `stalled` once a round has lasted twice its deadline (`watch_test.go`). It is now [replaced](a-hung-follower-stands-by.md) too.
- **A hung disk.** On real processes, every `fsync` of one coordinator was held for 35 s. With three, steps went on with no gap of 2 s, whether it led or followed. A lone one stood still, and went on 3 s after its disk did.
  A follower whose disk hangs was [shown as standing by](a-hung-follower-stands-by.md).
- **A slow read** can still stop raft for a second inside etcd, [as before](../06-the-ledger.md). It costs an election at most.
- **10,000 volunteers on a machine that was 92% busy** [once fell behind for good](../37-failover.md). The cause is still unknown.
- **Starved coordinators** were tried at full size: `scripts/benchmarks/crowd 640 8 18`, with all five stopped for 490 ms of every 500 during the 40 s in which the crowd joined. The first steps committed within 15 s of the end of that, and the run was
  on time again within a minute, through the leader's death. All 144 steps committed, and no living peer was dropped. With 1,280 volunteers, on 32 cores whose load rose to 460, 21 of 320 did, and the lead changed 17 times.
  The machine was overloaded to the end, so that shows only that [a starved host still collapses](../18-what-the-soaks-found.md#overload).

## Every call, by 640 at once

Three coordinators were 200 ms apart on the ledger's port, and each caller asked any of them, four times running. Then all five calls ran together while the leader was stopped. Seconds, median and worst:

| | enrol | recipe | first weights | outcome | deal | dial back |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 1.7, 1.9 | 0.8, 2.3 | 2.4, 3.3 | 1.6, 1.7 | 0.8, 0.9 | 0.03, 0.09 |
| through the failover | | 1.5, 1.9 | 2.5, 3.4 | 1.5, 2.5 | 1.2, 2.1 | 0.03, 0.2 |

No call ran out of time. At first 321 deals did, after the failover. Since then a follower that cannot pass a deal on no longer races the leader for the record, and a write that raft has dropped is given up after 3 s.

`go test ./internal/ledger -v -run EveryCallOfACrowd -callers 640` repeats this at 100 ms, and adds the standing line, the organiser's weights and the bans. The worst call took 2.9 s alone, and 5.9 s with all nine at once in a failover.
