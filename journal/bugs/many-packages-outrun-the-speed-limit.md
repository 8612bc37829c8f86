# Many packages at once outrun the speed limit

**Open.** PROMISE

**How it showed.** With `--down-limit-mbit 2`, installing 60 packages took 3.8 and 4.0 Mbit/s over the first 20 s, by the kernel's count.

**Found by** a model testing `publish` and `volunteer` from outside.

**Cause.** `limited.Read` pays after reading, and each of uv's 50 connections first fills its own receive buffer.

**Fix.** None has been tried. It needs receive buffers that are sized by the limit, or paid for as a connection opens.

**Test.** `TestManyConnectionsTakeNoMoreThanTheLimit`, marked as expected to fail.
