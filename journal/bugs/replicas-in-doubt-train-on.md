# Replicas in doubt trained on

**Fixed.** WRONG

**Found by** the simulator (K26): `states` 530000537, and `ties` 570000165.

**How it showed.** Two that disagreed and could not replay both went on. So did a checker whose verdict came after another team had been drawn.

**Cause.** A replay that could not be had was forgotten after 20 s, and only the conductor's answer had a checker replay.

**Fix.** Doubt lasts until a replay or a sound checkpoint ends it. Meanwhile the replica follows and saves, hands nothing in, and counts as stuck, so `rollback` and `--accept` are offered. A checker replays for its own verdict. A save that was put off, and comes after the replay, is dropped: `states --heavy` 571000480 loaded one again. It is still kept if that step has been asked for anew: to drop it then too kept a seed from any checkpoint.

**Test.** `replica/doubt_test.go`. The judge allows no hand-in on a doubted state, which failed 6 of 40 `ties` seeds before.

**Cost.** Such replicas wait for the organiser. A gradient that was under way when the doubt came is computed again.
