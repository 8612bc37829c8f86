# Tracing the failing seeds with states

**The aim** was 50,000 fresh seeds with states, and 10,000 with overlap or editions, without a failure. **Both counts and the result were missed.**
On `0d96aad0`, from seed 711,000,000, 20 of 7,990 failed, and 8 of 1,620 with overlap or editions.

| The judge's complaint | Seeds |
| --- | --- |
| A lost copy, a wrong state or average | 0 |
| No last checkpoint, as no two of three saves agree and no trainer is left | 1 |
| A step is late, or waits for a straggler or a joiner | 16 |
| An abort for too few voters | 5 |
| A sound peer is dropped | 3 |
| No progress, or no checkpoint, 90 s after the faults | 3 |

The zero is no bound. Just before `94ca550c`, from seed 714,000,000, 14 of 7,875 and 2 of 1,584 failed, and [two of those are about copies](bugs/seeds-with-states-fail.md).

## What the traces had in common

A save was both evidence and a duty. A peer that was moved, was leaving or was disagreed with lost the duty, and the evidence went with it.
So [a moved member was ignored](bugs/a-moved-members-save-was-ignored.md), [a forger outlasted all leavers](bugs/a-forger-outlasts-the-leavers.md), and [a tie deleted a copy](bugs/a-tie-deletes-a-checkpoints-copy.md).

Two timers gave way to evidence: [a computation's number](bugs/a-late-save-passes-for-a-second-computation.md), and [lists of results](bugs/a-moved-leaver-goes-before-it-is-asked.md). The other fixes add conditions, so the package has grown again.

## Wrong guesses

- Numbered saves seemed to need a new protocol for trainers. The peer can number them alone.
- Most ends without a checkpoint seemed to lack a trainer. In most of those that were traced, two sound saves existed.
- `ties` 7064 and `disks` 77010 were false alarms. The judge had not yet looked at the halt, and did not know that the archive had restarted.
- `disks --editions` 712000275 seemed to lose a result. The simulated archive did not sync what it took up, as the real one does.
- `disks` 7138, 77000 and 77009 waited as `status` says that they do. The simulator's organiser now calls such an edition off.
- To keep every wrong save of the appointed step has no bound, and made the judge mistake one computation for another. They count among a disk's two unnamed states.
