# A member that is away for long never gets its step's result

**Open.** PROMISE

**Found by** the review of `394f3b0`.

**How it shows.** A member dies with its upload done, and is counted. It returns 110 steps later, and cannot get that step's bytes. At 5 GB it takes 3 steps.

**Cause.** Peers keep a bounded number of results. No fix is possible: a trainer without a state needs every later result too, and a member may stay away
for any time, so no bounded disk can keep the promise. A trainer that sends its state is given a later one instead, and loses nothing,
unless its stage mixes both kinds: a peer whose trainer sends no state keeps only that bounded number, so if such peers alone make more steps than that, and no archive
copies them, the saved state leads nowhere. To keep them all on another key's word that there is a state would let that key fill their disks.

**What was done.** The answer was `unavailable`, which says to ask again, for ever. It is now `gone` (`trainer.CodeGone`, `swarmweave.Gone`), or `stale` to a trainer with a state.
That comes if the ledger no longer has the receipt. It also comes after 20 s in which no chunk has arrived, if the step is over 96 old or all its keepers say that they lack it.

**Tests.** `TestAResultIsKeptForAMemberThatIsAwayForLong` is expected to fail. `TestATrainerIsToldWhenAskingAgainIsOfNoUse`.

**Cost.** The local API has one more error code.
