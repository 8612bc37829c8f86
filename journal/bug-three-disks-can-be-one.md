# A step can be committed to one disk

**Open.** LOSS

**How it shows.** A step with fewer than three members is on fewer than three disks until the archive has copied it.

**What was mended.** [Silence no longer gives it up](bug-away-holders-lose-steps.md), [no older state goes on a mere vote](bug-large-state-needs-two-disks.md),
[volunteers read their states back](bug-volunteers-never-scrub.md), and [the last holder hands over](bug-last-holder-leaves.md). So it takes the loss of that very disk, within a step or so.

**Why it is left.** A stage of one has no second disk. The commit could wait for the archive, but then every step of a small stage would depend on it. That was not built: an archive fetches only what a receipt names,
so it would have to become a seat of the round.

**Test.** `TestNoStepCommitsToFewerThanThreeDisks`.
