# The real job with 640 volunteers

**The question.** `real-job-160` has four workers in a stage, and takes 15 of a machine's 32 cores. With 640 there are sixteen, four times the bytes, and a death or
an arrival in most steps. Does a step still take under 12 s? That needs about 80 busy cores, so the run has 21 machines of eight.
