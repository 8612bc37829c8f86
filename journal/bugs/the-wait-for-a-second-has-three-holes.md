# The wait for a second computer had three holes

**Fixed.** HANG

**Found by** a model testing [that rule](../1010-two-computers-bear-the-weights-out.md) from outside.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A stage without microbatches lost a trainer, and skipped one step in 33 s towards the plan that brought another | The want of a second began anew in each step | It lasts through aborted steps | `TestTheWantOfASecondLastsThroughAbortedSteps` |
| Beside the archive's script, a wrong update aborted a step in a stage of two | The script counted as a third voice only until it had voted | A replica that is unlike its vote waits for its fellow | `TestAReplicaThatIsUnlikeTheArchivesScriptWaitsForItsFellow` |
| A faulty replica outlived its sound fellow, and the run paused just as a third came | It had contradicted the script twice | One that is on probation, and votes alone, pauses no production run | `TestAnOutvotedSurvivorThatContradictsTheArchivePausesNoRun` |

**Cost.** Such a survivor's steps abort until another volunteer comes, where the run would have paused.
