# Many packages at once outrun the speed limit

**Fixed.** PROMISE

**How it showed.** With `--down-limit-mbit 2`, installing 60 packages took 3.8 and 4.0 Mbit/s over the first 20 s, by the kernel's count.

**Found by** a model testing `publish` and `volunteer` from outside.

**Cause.** `limited.Read` pays after reading, and each of uv's 50 connections first fills its own receive buffer.

**Fix.** Under a limit of up to 4 Mbit/s, a connection's receive buffer holds a quarter of a second. Under any limit, uv fetches four packages at once.
Paying for a buffer as its connection opens was not built: the last of 50 would wait until its client gave up.

**Test.** `TestManyConnectionsTakeNoMoreThanTheLimit`.

**Cost.** One connection stays below such a limit if its round trip is over about 125 ms.
