# One invite makes many keys

**Open.** LEAK

**Found by** a model reading [the project's records](../../docs/threat-model.md) (K53).

**How it shows.** Each key has a voice, so one person can be most of a stage, and can return after a ban.

**No fix keeps the README's run.** All its volunteers share one invite, and nothing in an enrolment tells two people from one with two keys, or a newcomer from somebody who was banned.
One voice for each invite would leave that run with one voice. Give each person an invite with few uses, and revoke with `--and-its-invite` or `--person`.

**Test.** `TestABannedMachineCannotReturnWithANewKey` is expected to fail.
