# A stage's state

## The problem

A gradient computed on other weights than the stage's is a wrong answer that no digest of the average shows. Peers
join, move, restart and sleep, so each must get the state first. Three demands pull against each other: the swarm
does not wait for a joiner; a slow link catches up while steps keep coming; and the scenario format counts a joiner
as omitted from the second round after its downlink could have fetched the state.

## What was built

The state after a step follows from any older state and the results since. So an old snapshot is never wrong, only
further away, and nothing about snapshots has to be in the ledger. Peers report what they have on disk, and the
conductor answers with the snapshot to trust, its holders, and the step after which results must be kept. A new
conductor learns it all again from the next reports.

- **One call, `catch_up`.** The trainer says what it has, and gets the next thing to load or apply. Joining, moving,
  restarting and being dropped are one loop. The peer and the conductor price the ways with the same function.
- **Few peers save often.** If all 640 peers of `pipeline-640` saved 19 MB each step, that would be 12 GB of syncs a
  step. The result's keepers save each step, and the others every 16th. The 16 is a guess.
- **The same fetch as for a missed result**, on a file that keeps each chunk's checksum behind its last byte. A peer
  killed in mid-fetch came back with 2.5 of 4 MB, though nothing had been synced.
- **A hand-in names its stage.** A plan may move a peer after its trainer has begun to compute. The peer then
  withdraws the hand-in before it follows the new schedule.
- **The planner is told who has a copy on disk.** It had taken every placed trainer for a holder, a joiner in
  mid-fetch too. And a holder that was away for 30 s came back as a stranger, to any stage. Now it goes home. A stage
  that was off for 40 s carried on, with every round committed.

## When a step waits

If a result takes longer to download than a step takes, replaying never converges, and fetching the newest
snapshot again and again does not either. Some step has to wait. So a step expects a peer that lacks one result at
most, or that has had the time for the snapshot and one more step, and can finish within the deadline.

In `state-slow`, steps take 0.45 s, and the joiner needs 1.6 s for a result and 4.8 s for the state. Seven steps
went on without it at 0.5 to 0.7 s. The eighth took 10.2 s, and it was a member from then on. That wait is the price
of the other two demands. A peer that could not finish within one deadline, and whose link is slower than the
steps, never gets in; its receipts say what it lacks.

For a while a step also waited for any joiner that had under 4 s to go on a link that only its fetch had shown, since a
small fetch makes a fast link seem slow. That broke the first demand to guard the third, so we measured what it bought:
eight soaks of 3 minutes (20 peers, seeds 2 to 9), each with and without it, side by side.

| | rounds | omitted while catching up | omitted as too slow |
| --- | --- | --- | --- |
| with the wait | 326 | 2 | 2 |
| without | 320 | 1 | 2 |

Nothing, so it went. But then `state-large` had a step of 10 s. A rule meant for peers that need only results had also
been letting in any joiner with a part of the snapshot, and had hidden the first rule. Without both, the same eight soaks
omitted two peers in 336 rounds, as silent and as late, and none as catching up. In `state-large` the steps take 2.4 s
while the joiners fetch, and the eighth 5.9 s while they replay. That one wait stays: the scenario format counts them from then on.

## What failed

These runs, and that of `state-slow`, shared a busy machine, so their times are rough.

1. **Always take the cheapest way, with the fetch's fixed window.** A joiner on 8 Mbit/s started on six snapshots in
   turn, and needed 17 s for the last 4 MB. Its stage waited a whole deadline and then left it out. Each fetch that it
   gave up had 2 MB on order with every holder, and those bytes still came. Now requests are sized to 0.75 s of what
   has been arriving, and a begun fetch is given up only to save half a snapshot. The same 4 MB took 4.4 to 4.7 s.
2. **Serving from what the pace leaves.** An owner's flows are paced to fill its uplink, but mostly wait for slow
   peers' parts. Serving from what the round really sends took 50 MB to a 1 Gbit/s joiner in 1.9 s instead of 7.5,
   and to two 50 Mbit/s joiners in 9.1 s instead of 13.0 (8.0 at the line's rate).
3. **Asking the link's gauge how fast the joiner is.** The gauge of an unmeasured peer is raised at each step, so four
   steps in a row waited 1 to 2 s to find the same slow link again. A fetch now times itself: what arrives while most
   of its bytes queue for 30 ms. With 100 ms it missed a full link, since a router's buffer is 50.
4. **Aborting a silent stage's step as soon as a newer plan waits.** A loss of power for 5 s cost a step that way.
   A stage with a saved state now gets one deadline to come back.
5. **Giving a returning peer as long as a joiner.** A soak omitted a peer that had been paused, and was two results
   short. Now a peer that needs no snapshot is expected after one step, and one that was silent counts from 4 s
   before it is heard, which redialling may take.
6. **The checker** saw a move only in a hand-in, and a moved peer hands in nothing until it has the state. It called
   two peers omitted from the stage that they had left. With a state, it now reads the move from the plan.

A stage that loses power in the middle of a round loses its gradients, and that step aborts. One run of `state` did
so, when a slow round was still open as the fault fired. The state is not lost.

## Results

`state-large` (5 MB vectors, 50 MB of state, floor 2.08 s), with no other timed run on the machine:

| Rounds | Wait s |
| --- | --- |
| 1 to 3, nobody fetching | 2.29 to 2.30 |
| 4 to 7, two joiners fetching at 50 Mbit/s | 2.28 to 2.29 |
| 8, which waits for them to replay the steps since | 6.75 |
| 11 to 13, a joiner at 1 Gbit/s fetches and gets in | 2.29 to 2.47 |

In `state`, all 40 rounds of the two stages commit, and nobody is omitted.

Three soaks of 4 minutes (20 peers, 6 MB of state, seeds 2 to 4) had 150 rounds, 162 faults and 44 loads of a
snapshot, and no wrong state. Three rounds omitted somebody. Two were late transfers. In the third, a peer came out
of two overlapping cuts 1.3 s before the round and was still fetching; the checker counts from the end of the first cut.

An earlier pass of seeds 2 and 3 omitted somebody in nine rounds: seven as too slow or cut off, that same peer, and
the one of item 5.

The peer's decisions are now the pure package `state/holder`, and [the simulator](27-simulating-training.md) found four
bugs in and around them. `pipeline-640` has since run with 19 MB of state on 640 peers.

Not tried: a state of gigabytes, and trainers whose saved bytes differ from peer to peer.

## A fetch's last chunks

A holder that says nothing keeps its requests for 1.5 s, and traces of the soak showed fetches that stood still for that long at
their very end. So `1248a3a` let a holder that had finished take them over after 0.4 s. In soaks with a state of 6 MB, on other seeds:

| | Fetches | Median, s | p90 | p98 |
| --- | --- | --- | --- | --- |
| without | 470 | 1.70 | 3.60 | 9.98 |
| with | 596 | 1.64 | 3.36 | 8.44 |

That is too little to tell from chance, and the rounds were no shorter, so it went again.
