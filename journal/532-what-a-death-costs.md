# What a death costs the new step

Every figure is **simulated**, by `lab step` around the real cores. None is of a real swarm, and none says anything of learning.

    swarmweave lab step scenarios/everyone-640.yaml --steps 33 --churn 3 --seed 1
    swarmweave lab step scenarios/real-job-160.yaml --least-uplink 40 --steps 153 --churn 3 --seed 1

## The model

It has each scenario's peers, round trips and sizes, today's measured bits a value, and today's fixed waits. Uplinks send the oldest step first, with no loss, relay, path cap or time to dial.
A round's result goes out once all its contributions are in, and a dead owner holds it up until that is noticed. A dead machine returns once it could have fetched its state.
The real job has only its 32 fast lines, and no resting peer is woken. Only the churn strikes, and none of the scenarios' other faults.

Calm steps take 9.2 s in the real job and 6.9 s in `everyone-640`, where links and trainers need 7.3 and 5.1. With three open steps they take 7.7 and 6.0 s.

## Goodput, in %, at 1% / 3% a minute

Each is against the calm run of its own depth. The real job's are means of three seeds, which differ by up to 7 points.

| | Real job | The design reckoned | `everyone-640` | Reckoned, for steps of 8 s; of 6 s |
| --- | --- | --- | --- | --- |
| Repair, noticed in 3 s | 97 / 89 | 92 / 79 | 95 / 88 | 85 / 76; 73 / 62 |
| Noticed in 1 s | 97 / 89 | 93 / 78 | 98 / 95 | 91 / 85; 81 / 72 |
| In 3 s, three open steps | 93 / 83 | 92 / 79 | 95 / 89 | 95 / 88; 93 / 86 |
| The rival, in 3 s | 97 / 88 | 93 / 80 | 97 / 92 | 94 / 88; 86 / 77 |
| Whole trips only, in 3 s | 95 / 85 | | 84 / 72 | |

The column of `everyone-640` has three seeds on `8a4c5f0a`, before the last change to `pace.go`. One seed after it gave, row by row, 94 / 87, 98 / 94, 97 / 92, 96 / 91 and 83 / 77.
With links at 60%, for calm steps of 8.2 s, repair had 94 / 88 and the rival 96 / 91, in two seeds.

- **No step of `everyone-640` aborted.** With local repair its longest took 15 s, and under 0.5% of the computing was done twice.
- **The real job at 3% lost one step of 459** in most rows. A stage of three had lost all its workers before one had returned. Its longest steps, of up to 93 s, are of the same kind. It needs spares, and no other repair.
- **The rival gains 2 to 4 points at 640, and nothing in the real job**, where a worker has over a tenth of its stage. Quicker noticing gains more, and keeps the gradient.
- Three open steps give 15 to 19% more tokens when calm. Churn then costs the 640 a little less, and the real job more.
- Goodbyes at 3% cost 3% at 640, and 14% in the real job, which is its lost capacity.

Why repair does better than was reckoned is not traced. The model is kind, a contribution that is delivered is spared, and a calm step has slack.

## The leader, at 640

| Each step | Calm | 1% a minute |
| --- | --- | --- |
| Ledger entries | 1 | 2.4 |
| Their bytes, as protobuf would have them | 24 KB | 23 KB |
| The receipt's members | 26 KB | |
| Orders, repeated every 2 s; reports, every 0.5 s | 3,600; 10,700 | |
| Requests between workers | 1,100 | |
| The core's time, with 20 ticks a second | 0.25 s at first, and 0.5 to 0.7 s with all its rules | |

The times are by the wall clock on a loaded machine, so the core needs a tenth of a processor at most. The counts are of the first version. Over half of an opening is the workers' IDs, which a plan's numbers could replace.
A worker kept up to 1,200 parcels, which is 140 MB at true size, and in the real job 830, or 1.5 GB.

## What was tried

All on `everyone-640` with one seed, in microbatches a second, unless it says otherwise.

**Contributing on time, with stuck cells in a second contribution** (`1ac3348e`). The design expected to need it. At 3% a minute, waiting gave 762.
Hurrying once a half, three quarters or nine tenths of the stage had contributed gave 672, 658 and 660. The stuck are mostly slow lines, whose uploads take 1.5 s. Few are stuck, as runs keep a death's damage in one column, so little stays exposed. It is removed.

**Dealing in four layers** (`2767f169`), so that a dead worker's microbatches are spread over more neighbours. I expected a slow neighbour to need seconds for a whole stuck run. It gave 810 against 806 at 1%, and 762 against 762 at 3%. It is removed.

**More repairers**, for 0.3 s and not 1 s: 758 against 762, with three times the second contributions.

**Levelling the deal.** With rates wrong by up to 30% for good, a step took 8.2 s against 7.1, and the real job's 10.8 against 9.3. Making up half of each worker's lag gave 7.4 and 9.8. All of it gave 7.3 and 9.7, with longer worst steps.

**Timing a seat that keeps the step waiting.** The second reader showed that one uplink at a quarter of its believed rate made every step of the real job take 42 s. My simulator had told the conductor the truth after a second.
The first cure timed such a seat over 2 s. It passed every test of an even crew, and **halved the real job**: 55% at 3% a minute, and 23 fences in a run with no fault.
A full link holds its gradients back for seconds, so healthy workers looked stalled. Each limit overloaded the others, and a limited worker, done early, had all the rest timed.
Now a seat is judged over the whole step, only once others have finished ten cells, and only if it is under half its believed rate. One worker of four with a trainer 4 or 100 times slower, or an uplink 4 or 10 times, makes a step 1.2 to 1.7 times as long. Without that worker it would be 1.33.

**This is the weak side of dealing from the leader.** When 3% of the real job's uplinks a minute fall 2 to 20 times for 20 s, and the conductor never learns of it, goodput is 78%, and in `everyone-640` **57%**. That is far worse than their deaths, and is the first thing to improve.
A seat is found out only once its stage is done, and a contribution through such a link holds up the round. The model has no round that would drop it or give it fewer bits.
A calm `everyone-640` also has three or four needless yields a step, at no cost in speed. Rates that workers measure themselves must stay the first defence.
