# Members and local users see too much

**Open.** LEAK

**Found by** a model reading [the project's records](../../docs/threat-model.md) (K66, K67).

**How it shows.** A member reads others' addresses and gradients, and can have a coordinator dial 32 addresses a minute. A flood keeps out newcomers that share its address. On macOS and Windows, any local user reads the page.

**In part fixed.** On Linux, [the page refuses other users](other-users-read-the-page.md). The other systems need calls of their own, which there was no machine to try.

**Why the rest stays.** These were read, and not built:

- **Addresses.** `doctor` could do without those that it is told, but a member needs its owners' to dial them, and an owner sees who calls. To hide both, every part must pass a relay. That has 200 Mbit/s by default, for all volunteers together.
- **Gradients.** An owner must read the parts that it averages. Masks that cancel in the sum need new messages, and would blind the guard.
- **Dials** are how a peer's address is proved. Without them, a member could point all its stage at a stranger.
- **Floods.** Before its handshake, a newcomer has nothing but its address to tell it from the flood.

**Test.** `TestAMemberIsToldNoOthersAddress` is expected to fail. The rest have none.
