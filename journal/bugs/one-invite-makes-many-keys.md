# One invite makes many keys

**Open.** LEAK

**Found by** a model reading [the project's records](../../docs/threat-model.md) (K53).

**How it shows.** Each key has a voice, so one person can be most of a stage, and can return after a ban.

**Not tried yet.** Count an invite's keys as one voice. Until then, give each person an invite with few uses.

**Test.** None.
