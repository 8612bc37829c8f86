# Packages were installed outside the hours, at any speed

**Fixed.** PROMISE

**Found by** a model testing `volunteer` from outside. Six hours early, 40 MB came at 300 times the limit.

**Cause.** Asking and installing were one step, and only the peer's lanes had a limiter.

**Fix.** Only the question comes outside the hours, and an installation ends with them. The lanes, the proxy and the code's download share one limiter each way.

**Test.** `TestPackagesAreInstalledOnlyInTheHours`, `TestAScriptsDownloadsKeepToTheLimits`.

**Cost.** A script's download takes from the rounds' share of the limit. A program that ignores `HTTPS_PROXY` is still not held.
