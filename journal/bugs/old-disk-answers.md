# A lone coordinator on an old disk answered, after all its peers had restarted

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

It is [the same bug](lone-old-disk-carries-on.md), seen on real processes, and has the same fix, tests and costs.
That fix also has a peer remember its newest plan through a restart.
