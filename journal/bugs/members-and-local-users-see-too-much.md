# Members and local users see too much

**Open.** LEAK

**Found by** a model reading [the project's records](../../docs/threat-model.md) (K66, K67).

**How it shows.** A member reads others' addresses and gradients, and can have a coordinator dial 32 addresses a minute. The page has no password. A flood keeps out newcomers that share its address.

**Why it stays.** Members dial each other, and an owner must read the parts that it averages. A secret for the page would break the documented address, and the metrics and health checks on its port, so none was built. `--page off` closes it.

**Tests.** `TestThePageIsOnlyForWhoeverCanReadTheRunsFolder` and `TestAMemberIsToldNoOthersAddress` are expected to fail. Gradients, dials and floods have none.
