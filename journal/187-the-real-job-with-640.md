# The real job with 640 volunteers

**The question.** `real-job-160` has four workers in a stage, and takes 15 of a machine's 32 cores. With 640 there are sixteen, four times the bytes, and a death or
an arrival in most steps. Does a step still take under 12 s? That needs about 80 busy cores, so the run has 21 machines of eight.

**The answer is: not quite.** Both runs had all 40 steps, with states, churn, the death of 5% and the loss of the leader. About 128 worked before the deaths, and 118 after.
The machines were 40 to 65% busy, but their hosts took up to 40% of some. The lab called the second run overloaded, so its times are rough. The first was not judged.

| | First run | Second run |
| --- | --- | --- |
| Median step after the third | 12.1 s | 12.6 s |
| The longest | 27 s | 17.6 s, but step 11 counts as infinite |
| Tokens a second | | 319,500 |
| Dealing, drain and round, in a calm step | 10.5, 6.2, 6.3 s | 10, 7.5, 7 s |

In the second run every round committed, and every average was right. The archive lacked two steps at worst. Seven of eight fast joiners worked within twice their least time.

- **The kill spoils the step before.** It comes 4 s after step 12 has begun to deal, which is about when step 11 hands in. One stage counted 1,563 of 2,000 there. Step 12 dealt all of its own again, in 14.6 s.
- **A new leader chose new custodians in every stage.** It knew the old ones by the older checkpoint, which early in a run is the first weights, and all have those. In the first run one fetch made five rounds take 10 to 20 s.
  It now goes by the newest too, and those rounds took 6.5 to 8.9 s.
- **The pipeline waits for the step before last**, by 2.7 s in the mean. So here a shorter drain or round would gain half its time, and faster dealing little.
  A drain's end is one microbatch, which has waited up to 6.5 s at one boundary.

A run between the two tried six settings of the pacing for three steps each. Its steps took 14.4 s whatever the setting, so it showed nothing.
