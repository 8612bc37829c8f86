# The last runs at scale

**The questions that need several machines.** One machine of 32 cores is full with a tenth of the main job's bytes.

| Question | Machines | Why so many |
| --- | --- | --- |
| Does `commonweal-640`, in full, stay within 1.07 of its floor, and 1.12 at the p99? | 41 of 8 cores | So many were a little overloaded before. |
| Do [the three later fixes](206-four-times-the-volunteers.md) mend the p99 and the omissions of `commonweal-2560`? | 49 of 8 cores | 25 were far too few. |
| How long is a step of `real-job-640`? | 27 of 8 cores | [21 were overloaded](187-the-real-job-with-640.md). |
| Does [a real power cut](207-power-cuts-with-checkpoints.md) lose anything, now that the checkpoints have been reworked? | 7 of 4 cores | A kill leaves the page cache. |

## The answers

Each scenario ran once, in full, on `2e456763`. The machines were virtual, and their processors unlike. **The lab marked all three runs as overloaded**, so the times are rough.
Every round committed, every average was right to the bit, and nobody was omitted.

| | Stage-rounds | Median | p99 | Worst | Bars | Plans |
| --- | --- | --- | --- | --- | --- | --- |
| `commonweal-640`, wait / floor | 304 | **1.091** | **1.147** | 1.23 | 1.07, 1.12 | 101 |
| `commonweal-2560`, wait / floor | 160 | **1.231** | **1.75** | 1.83 | 1.218, 1.5 | 110 |
| `real-job-640`, a step | 320 | **12.8 s** | **infinite** | 23.3 s of the others | 12 s, 20 s | 62 |

- `commonweal-640` had 1.09 and 1.16 on `6bd6e28e`, so it is no faster. Its three worst stage-rounds are of the round in which the leader dies.
- `commonweal-2560` was slowest in round 10, when Tokyo went dark with the leader, and in round 18, which we have not explained. Of Tokyo's peers, 278 counted in round 9, 174 in round 13, and 275 in round 14.
  The leader was sampled every 10 s after round 10, and took at most 2.8 cores and 1.1 GB. The lead also changed once, without a fault, while the peers enrolled.
- `real-job-640` did 306,600 tokens a second. The kill again spoilt step 11, where one stage counted 1,285 of 2,000 microbatches. The archive lacked two steps at worst. Seven of nine fast joiners worked within twice their least time.

## Power cuts

Nine cuts struck the same build: one machine of peers, the archive, one coordinator, all coordinators, all peers, and four times everything. The limits of [the last trial](207-power-cuts-with-checkpoints.md) apply.
Since then the audit has come to allow that a step is dealt afresh after a blackout.

| Run | Commits | Aborts | Results read | Checkpoint files | Violations |
| --- | --- | --- | --- | --- | --- |
| Plain | 862 | 1 | 9,914 | | 0 |
| States | 804 | 2 | 9,555 | 54 | 0 |
| States and a target | 638 | 3 | 8,094 | 45 | 0 |
| A pipeline | 1,008 | 6 | 5,366 | 255 | 0 |
| With overlap | 2,115 | 12 | 8,745 | 531 | 0 |
| States, on a build whose storage syncs nothing | 303 | 0 | 2,058 | 18 | **17**, with lost results |

## On one machine

- **`attrition-80`** ran once on `b5e507f8`, on a machine that was 94% busy: a median of 1.34 and 1.96 at worst, against bars of 1.2 and 1.5. The two rounds with late kills took 1.52 and 1.67.
  The worst waited for [a joiner that had fetched nothing without a seat](bugs/a-joiner-fetches-nothing-without-a-seat.md).
- **The short rough soak** ran 24 times on `b3ad0051`, six at once on four cores, with debug logs and a load of 75 to 240. Four omitted a sound peer, three of them the one [behind a household's upload](262-behind-a-household.md).
  Two others aborted a round, and one decided a round 0.2 s too late. No average was wrong. So starved a run cannot show the cause, and nothing was mended.
- **The conductor of 10,000**, alone and in eight stages, has no one large cost: 12% of its time is pacing, 12% garbage collection, 10% the roll call and 7% the counting of votes.
  `fc8fa14f` counts the votes for the record once, with the stages side by side, and leaves all 28 traces the same. It was not timed, and was taken back, as speed work waited for a wrong answer's fix.
- `scripts/benchmarks/crowd`, `commonweal-640-tenth` and `fast-16` were not run on this build.
