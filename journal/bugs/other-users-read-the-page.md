# Any user of a coordinator's machine could read the page

**Fixed.** LEAK

**Found by** a model reading [the project's records](../../docs/threat-model.md) (K67).

**How it showed.** By default, another user got every volunteer's name, person and link from `127.0.0.1:7302`.

**Cause.** A TCP port has no permissions.

**Fix.** On Linux, the default page asks the kernel whose socket has called, and answers only its own user and root. `/metrics`, `/healthz` and `/readyz` stay open, for other users' monitors.
An address that `--page` names is open to all who reach it, as before. A secret in the URL would have broken the documented address for everybody.
On real processes under three users, the owner and root got 200, and the third 403. [Other systems cannot tell](members-and-local-users-see-too-much.md).

**Test.** `TestOtherUsersReadOnlyTheMetricsUnlessThePageIsShared`, which needs root.

**Cost.** A look at the kernel's sockets for each request. An organiser who tunnels in as a third user must give `--page 127.0.0.1:7302`.
