# A SOCKS proxy crashed the trainer

**Fixed.** CRASH

**How it showed.** With shards at a URL, every start ended in a traceback, `ProxySchemeUnknown`.

**Found by** a model testing the ready trainer from outside.

**Cause.** Nothing caught urllib3's errors for a proxy that it cannot use.

**Fix.** The trainer says so in a line, with the variables to set.

**Test.** `test_a_proxy_that_cannot_be_used_is_named`.

**Cost.** Shards still cannot be fetched through SOCKS.
