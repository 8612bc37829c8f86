# A save in the background broke a script's capture of a CUDA graph

**Fixed.** CRASH

**Found by** the first run on a GPU, on real processes.

**How it showed.** A script that entered `torch.cuda.graph` just after a step died with `cudaErrorStreamCaptureInvalidated`.

**Cause.** By default a capture forbids every thread of the process to wait for the device, and the saver's thread was copying the optimizer's state.

**Fix.** That thread tells the driver that it has no part in any capture (`keep_out_of_captures`).

**Test.** `test_a_save_keeps_out_of_the_scripts_captures_of_a_graph`. With no GPU it shows only that the driver is told before the copy. The case that showed it has passed on the GPU since, in one run.

**Cost.** None. It serves CUDA on Linux alone.
