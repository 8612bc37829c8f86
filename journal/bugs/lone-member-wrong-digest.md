# A lone member with bad memory commits a wrong digest

**Fixed** in production, by [the rule of two machines](../550-two-machines.md). WRONG

The second disk hashes what it fetches, so the test now passes there. A machine that garbles its own contribution [cannot be told from an honest one](../551-what-no-rule-can-end.md#a-gradient-that-one-machine-gets-wrong), alone or not. The rest of this file is from before that rule.

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**How it shows.** If a step has one member and no other machine sees its result, whatever digest it reports goes into the receipt.

**What is fixed.**
- A second machine's digest must agree wherever the stage has one: a guest's that has reduced the whole vector (`TestALoneMembersDigestIsHeldAgainstItsGuests`),
  or that of a dropped seat's peer, which [attends](../269-waits-repairs-and-moves.md#attendants) the round (`TestALoneLiarsAverageIsNotCommittedWithoutABound`).
- A lone member makes each chunk of its result a second time, from its trainer's file, and hashes it anew. If the two differ, it reduces again. So a bit that flips once
  is caught in a stage of one too, and so is a guest's wrong slice: `TestALoneMemberNoticesABitThatFlipsInItsResult`.

**Cost.** A lone member reads its input, reduces and hashes twice.

**What failed.** The hand-in's name cannot stand in for the digest, as a mean turns -0 into 0, and with a target the name is random.

**No fix is possible** for memory that errs in the same way each time, in a stage of one. In one run the trainer hands in *x*, and the peer's memory turns it into *y* whenever it is read.
In another the trainer hands in *y*, and the memory is sound. The peer computes and sends the very same in both, and no other machine has *x*. The second step must commit,
so the first does. `TestALoneMembersWrongDigestIsNotCommitted` is expected to fail.

A second reader checked that. The trainer does have *x*, so a checksum of its own could catch a bad page under the hand-in's file. But the same argument then holds for the page under
the trainer's tensor, so that only moves the fault. It would cost every trainer another pass over its gradient, and was not built.

**Left to try:** only that checksum, which needs a new field in the local API, and would narrow the bug to the trainer's own memory. Nothing is left that removes it.

## A second check

A model that wrote neither the code nor the proof has read both, after checkpoints came. It checked that no other machine ever has *x*, and that an archive which runs the script changes nothing, as it is given only the result.
**The proof holds** for an error that recurs. It is now [an assumption](../../docs/promises.md#what-all-of-them-assume), and its test stays.
