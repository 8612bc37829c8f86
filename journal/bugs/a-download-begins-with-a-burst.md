# A download began at nearly twice the speed limit

**Fixed.** PROMISE

**Found by** [measuring a volunteer's life](../317-a-volunteers-limits.md#a-whole-life).

**How it showed.** Under a limit of 24 Mbit/s, the fastest second had 44.7, and the fastest five 28.1.

**Cause.** The limiter saved up half a second, and a receive buffer's bytes were paid for only as they were read.

**Fix.** It saves up 50 ms. On Linux, a script's connection pays for all that has arrived. One more run of that measurement gave 28.6 and 24.9.

**Limits.** That is still a fifth of a second ahead. A receiver cannot refuse what TCP's window has allowed, and connections between peers pay as they read.
Smaller windows were tried, on a busy machine:

| Saved up, and receive buffers | Fastest second | Fastest five |
| --- | --- | --- |
| As it is, in two runs | 28.8, 27.9 | 24.9, 24.7 |
| 10 ms, and 20 ms for scripts | 31.4 | 24.4 |
| The same, and 20 ms between peers too | 25.5 | 24.3 |

The last was not kept. It is still over the limit, and by reckoning it holds a connection with a round trip of 100 ms to under half of it. A slow volunteer would miss deadlines, to spare its line a fifth of a second.

**Test.** `TestWhatHasArrivedIsPaidForBeforeItIsRead`.

**Cost.** Under a limit, a short transfer after a pause takes up to 0.45 s longer.
