# The survivor of a disagreement gets a checkpoint, and `export` gives it

**Fixed** in production, by [the rule of two machines](../550-two-machines.md). WRONG

No survivor is settled or exported there, whatever the leader remembers, and the marked test now passes. What is left below holds for a trial, whose organiser has chosen to believe one machine.

**Found by** a model testing from outside.

**How it showed.** Two volunteers differ, and no archive runs the script. The sound one is killed or leaves. Within 40 s the other's file was an unsettled checkpoint, and `export` gave it with exit 0, as of one that "was alone".
After a coordinator's restart, one slip was enough, if the wrong peer returned first and without a trainer.

**Cause.** A lone team was drawn once the other had been silent for 30 s. Disagreements are only in the leader's memory, and one was even forgotten once the two had agreed on an earlier step, which the retry at half the distance brings about.

**Fixed in part.** One key is not believed alone for a step while another, which is not revoked:

- has differed on it, until a sound checkpoint has passed that step or the stage has trained on;
- is in the last receipt's tie, [even if the file was agreed before that](a-tie-spares-a-lone-members-file.md);
- was a member of it, if an earlier leader decided it. The receipt names the members, and the new leader cannot know whether they differed.

[A checkpoint that was written before anybody differed](a-refuted-checkpoint-is-exported.md) is now withdrawn. On real processes, the case with a restart leaves no checkpoint, and `export` refuses (one run).

**Left.** The step had one member, and the key that differed had only replayed or followed it. If that key is gone and the leader then changes, nothing names it, and the member is believed as [any lone one](lone-replica-is-believed.md) is.

**Tried.** A list of the parties in the ledger's record of the rounds, which a new leader reads. It passed the tests and that run, would end what is left, and would spare the cost below.
It adds a field to a stored record, which is a change of protocol, and so it was not kept.

**Tests.** `TestTheSurvivorOfADisagreementWritesNoCheckpoint`, `TestANewLeaderDoesNotBelieveTheSurvivorOfADisagreement`, `TestANewLeaderNamesTheMemberWithoutWhomItBelievesNoOther`, `TestAgreeingOnAnEarlierStepEndsNoDisagreementOnALaterOne`.
`TestANewLeaderDoesNotBelieveALoneMemberFromWhichANewcomerHasDiffered` is expected to fail.

**Cost.** If one member of the last step is left and the leader has changed since, that step's checkpoint waits for one more step, a second key, the archive's script or `revoke`, though nobody may have differed. An export and a change of edition wait with it, and say so.
