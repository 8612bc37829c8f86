# Switching between one trainer and several restarts the streams

**Open.** WRONG

**Found by** the author of [a fix](a-restart-repeats-a-stream.md).

**How it shows.** The machine trains on its first samples again.

**Test.** None.
