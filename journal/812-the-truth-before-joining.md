# The truth before joining

**Problem.** The doctor said `ok` to everything for a line of 0.1 Mbit/s, which rested as soon as it joined. It looked at no GPU. Behind a path that drops large packets, it blamed the firewall.

## Work or rest

| Option | Why, or why not |
| --- | --- |
| Compare with the slowest worker's link | Where nobody rests yet, that says nothing of a far slower line, which is the very case. |
| Copy the planner's cutoff | It would be wrong after the next change to the planner. |
| Plan once for each doctor | Hundreds come on the day of a launch, and "what would change that" takes several plans each. |
| **Bisect for a made-up newcomer, and keep the answer** | It is the planner itself. Among 640 that took 5.5 s on a loaded machine, so it is kept for twenty times as long as it took. |

Only that was built. The newcomer has an average GPU, a closed port, and five times its uplink down. Within a quarter of the figure the doctor says "may".

## Large packets

Each side's first message of TLS fills a packet, so the handshake hangs. The doctor then tries eight smaller segment sizes at once, with one of the usual size beside them, so that a coordinator which was only slow is not taken for a narrow path.
**Wrong guess:** that the hang ends at the doctor's own deadline. That passed against a mock. In a real namespace with an MTU of 1,480 the kernel gave up first, with another error.
The peer does not lower its own segments: other peers' paths would need the same, and the device's MTU mends them all.

## GPUs

None was at hand. The models, sizes, versions and complaints in the test are from public reports of real machines. PyPI's PyTorch 2.16 is built for CUDA 13.2 and has kernels from capability 7.5, so the doctor warns below that and below driver 580. It does not fail, as a run may lock another build.
One of those reports had Xwayland at 42% of a GPU, which would have passed for a game. Display servers no longer count.
