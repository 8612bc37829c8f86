# A rollback gives up steps whose true state a tie has taken back

**Fixed.** LOSS: only on the organiser's word, after a tie, the loss of a whole stage, and damage to the archive

**Found by** the simulator: `disks` 9900645.

**How it shows.** A replica trains steps 1 to 6 alone, and the archive copies its states and results. A joiner has a mishap, and ties with it. Both recompute and agree, and lose their disks before the archive has a state of theirs.
The archive's result of step 5 is then damaged. It still has the state of step 5, and that is true. But the organiser is offered step 4.

**Cause.** A tie takes back all states that rest on one replica's word, and its end does not say whose were right. That is [what the documents say](../../docs/promises.md), and the organiser is told that a later state is not used.
The judge knows that the state is true. It was left as strict as it is, since the ledger could have shown that too: the state and the result of step 6 lead to the sketch on which the two agreed.

**Left to try.** Before such a rollback is offered, a stuck trainer could load the void state, replay to a step that two replicas have agreed on, and compare. It was not built: no trainer now loads a state that nothing vouches for,
and it would need new advice in the protocol. To lift the dispute when the lone replica turns out to have been right would not do. It may have saved a wrong state, and then restarted from an earlier one.

**Test**, expected to fail: `TestATrueStateThatATieHasTakenBackSparesItsStepsARollback`.

## The fix

[Checkpoints that the ledger names](../130-checkpoints-that-the-ledger-names.md) have replaced all of the above. A tie takes no checkpoint back, and the organiser may accept one machine's checkpoint beyond a lost result.

**Tests**, in place of those above: `TestTheOrganiserMayAcceptWhatOneMachineHasComputedBeyondALostResult`, `TestTheOrganiserAcceptsTheStateOfAMemberThatHasPassedALostResult`.
