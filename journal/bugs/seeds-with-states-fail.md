# Some seeds with states still fail

**Open.** PROMISE

**How it shows.** About one fresh seed in 500 fails: 53 of the last 25,536. [Their kinds are listed, with causes where those are known](../370-stricter-judges.md#the-53), as are [an earlier sweep's](../245-fifty-thousand-seeds.md#the-other-46).

**To try.** Keep a deferred save across an aborted step. Let a member that has been moved report its saves of its last stage (K30).

**Test.** `TestAMovedMembersSaveIsComparedBeforeAnotherIsBelievedAlone` is expected to fail. `ties --editions` 520003751 [is fixed](a-wrong-save-holds-a-halted-run.md). Seeds 450 and 530000712 (K73) and 520012316 pass now, but only because their courses have changed.
