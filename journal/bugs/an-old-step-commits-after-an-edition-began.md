# A step of the old code committed after an edition had begun

**Fixed.** WRONG

**Found by** the simulator: `disks` 7012 with `--heavy --ahead --editions`.

**How it showed.** An edition began with step 7, which then committed with the old code. The new code's first step had no checkpoint before it.

**Cause.** With every peer gone no plan can be made, so an edition begins without a halt. The peers came back before its plan was stored.

**Fix.** A step aborts if an edition that its plan lacks has begun by then. The simulator's judge now checks that.

**Test.** That seed.

**Cost.** One aborted step in that case.
