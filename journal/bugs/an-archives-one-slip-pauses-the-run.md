# One slip of an archive that was catching up paused the run, and held its exports back for good

**Fixed.** PROMISE

**Found by** the simulator: `states --target` 610017705, and two fresh seeds.

**How it showed.** The archive went on from an old save of its own, and got a step wrong. It said that it could not replay, and objected to every later checkpoint.

**Cause.** A replay had to begin at a checkpoint that it trusted, and those, or the results after them, had gone.

**Fix.** While an audit is due, it keeps the file that it began with, and replays from that if nothing else is open. A slip before that file recurs, and it objects as before.

**Test.** That seed.

**Cost.** One more state on its disk during an audit.
