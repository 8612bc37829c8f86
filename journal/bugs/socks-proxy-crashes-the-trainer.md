# A SOCKS proxy crashed the trainer

**Fixed.** CRASH

**How it showed.** With shards at a URL, every start ended in a traceback, `ProxySchemeUnknown`.

**Found by** a model testing the ready trainer from outside.

**Cause.** Nothing caught urllib3's errors for a proxy that it cannot use.

**Fix.** The trainer says so in a line, with the variables to set.

**Test.** `test_a_proxy_that_cannot_be_used_is_named` for a trainer that is started by hand, and `TestAScriptFetchesThroughTheMachinesSOCKSProxyExceptOnLoopback` for one under `volunteer`.

**Cost.** A trainer that is started by hand still cannot fetch shards through SOCKS.

**Why its proof no longer ends.** It waits for an error, as its proxy is dead. Since a8e90e42, `volunteer` gives its script a proxy of its own, which follows the machine's settings by Go's rules. Those use no proxy for loopback, where the proof serves its shards, so the trainer just trains: on `2dc75685` the proof's log has all three steps committed.
With the shards under another host's name, a volunteer trains all its steps through a live SOCKS proxy. With a dead one, its trainer ends in one line, `cannot fetch`.
