# Some seeds with states still fail

**Open.** PROMISE

**How it shows.** 22 of 53,394 fresh seeds fail, and 24 of 10,290 with overlap or editions. [Each is listed, with its cause where that is known](../245-fifty-thousand-seeds.md#the-other-46).

**To try.** Keep a deferred save across an aborted step. Let a member that has been moved report its saves of its last stage (K30).

**Test.** `TestAMovedMembersSaveIsComparedBeforeAnotherIsBelievedAlone` is expected to fail. `ties --editions` 520003751 [is fixed](a-wrong-save-holds-a-halted-run.md). Seeds 450 and 530000712 (K73) and 520012316 pass now, but only because their courses have changed.
