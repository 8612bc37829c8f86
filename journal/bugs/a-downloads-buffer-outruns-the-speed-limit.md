# A download's buffer outran a speed limit of over 4 Mbit/s

**Fixed.** PROMISE

**Found by** [measuring a volunteer's life](../317-a-volunteers-limits.md#a-whole-life).

**How it showed.** Under a limit of 24 Mbit/s, the fastest second had 77, and the fastest five had 34.

**Cause.** Only [a low limit](many-packages-outrun-the-speed-limit.md) sized the receive buffer. Linux grew the others to megabytes, which filled at the line's speed.

**Fix.** Any limit sizes it.

**Test.** `TestAReceiveBufferIsSizedUnderAnyLimit`.

**Cost.** Where `net.core.rmem_max` is 208 KiB, as on many systems, one connection of a script's then moves about 34 Mbit/s at a round trip of 50 ms, by reckoning.
