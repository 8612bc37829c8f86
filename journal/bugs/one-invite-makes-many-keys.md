# One invite makes many keys

**Open.** LEAK

**Found by** a model reading [the project's records](../../docs/threat-model.md) (K53).

**How it shows.** Each key has a voice, so one person can be most of a stage, and can return after a ban.

**Closed for personal invites**, which are the default in production: [a person's keys share one voice](../810-one-person-one-voice.md). What follows holds for a shared one.

**No fix keeps the README's run.** All its volunteers share one invite, and nothing in an enrolment tells two people from one with two keys, or a newcomer from somebody who was banned.
One voice for each invite would leave that run with one voice. Give each person an invite with few uses, and revoke with `--and-its-invite` or `--person`.

**Tried** on real processes: to withdraw the invite at each revocation, as `--and-its-invite` does. That stops a new key, and so the test's case. But a second key that had enrolled beforehand stayed a member, so it stops nobody who plans.
As the default, it would also shut all newcomers out of the README's run whenever a faulty machine is revoked. To revoke all keys of the invite would end that run.
A ban or a count by address was not built. The ledger stores none, a campus shares one, and a phone changes its own.

**Test.** `TestABannedMachineCannotReturnWithANewKey` is expected to fail.
