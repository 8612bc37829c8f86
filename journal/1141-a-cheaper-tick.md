# A cheaper tick

**The problem.** With 640 volunteers the leader's ticks came up to 3 s late, and in one run it lost the lead again and again before step 1. No order leaves during a tick.

**The method.** The simulator, with its limits raised and its judge off, ran 640 peers in 8 stages for 75 s: the rehearsals, and the first step of 6,000 microbatches. Both builds ran side by side on one core each, once.

| Seconds of the processor | Before | After | The change |
| --- | --- | --- | --- |
| Setting the pace | 11.8 | 6.8 | A frame's size is kept for each number of bits. It had been reckoned ten times for each flow, which alone took 10 s. |
| Mustering the workers | 9.4 | 6.4 | A third step that nobody asks for is left out, and an estimate no longer reads the last report. |
| The whole conductor | 47.2 | 37.1 | |

Two smaller changes came after that measurement. Whether a seat is fenced is looked up, where it was a search of the whole table. A link's first guess is read only if it is needed.

**A real leader of 640** then took 1.8 cores, of which its one loop had 0.3, and the decoding of reports 0.4. The door had unpacked every list of numbers, so a list grew cell by cell.
Now its first piece stays packed. `BenchmarkWorkersReport` has 13 allocations, from 26, and took 7.1, 7.4 and 9.4 µs, in turn with 15.2, 11.0 and 8.8, on a busy machine.
Later pieces are still unpacked, as the decoder copies the whole list for each packed one. No gain in a step's time has been shown for any of this.

**What is left** is spread thinly, over 20 ticks a second that each visit all peers. The long stalls are the round's planner. The collector takes a sixth, and was left as it is.
