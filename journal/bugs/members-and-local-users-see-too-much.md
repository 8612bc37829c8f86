# Members and local users see too much

**Open.** LEAK

**Found by** a model reading [the project's records](../../docs/threat-model.md) (K66, K67).

**How it shows.** A member reads others' addresses and gradients, and can have a coordinator dial 32 addresses a minute. The page has no password. A flood keeps out newcomers that share its address.

**Not tried yet.** Give the page a secret. An owner must read the parts that it averages.

**Test.** None.
