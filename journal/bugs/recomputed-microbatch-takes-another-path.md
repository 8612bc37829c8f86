# A microbatch that was computed again could take another path

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** A stage drew from Python's `random` to drop layers. Its gradients were 8 to 47% off.

**Cause.** Only torch's generator was seeded for the second pass, and that was taken to repeat the first. It also saw later running statistics, and moved them twice.

**Fix.** Python's and numpy's generators are seeded too, and the second pass has the statistics that the first had. Its output is compared with a sketch of the one that was sent.
If it differs, the microbatch is lost, and that stage keeps all graphs from then on. It is no error, as a neighbour's input might bring it about.

**Test.** Python: `test_recomputing.py`.

**Cost.** Two reads of each such output. A difference below 0.1%, or 2% in 16 bits, passes for rounding. Threads that draw from those generators meanwhile may get numbers twice.
