# No judge limited a round's wait for the other stages

**Fixed.** TEST

**Found by** a reviewer of [an earlier fix](one-report-ends-every-step.md).

**How it showed.** On 394f3b0 a pipeline could [wait for ever](stage-without-trainers-stops-the-pipeline.md), and the simulator, the lab and the audit all passed it.

**Cause.** A round's clock began at its first hand-in, so a stage that handed in late, or never, was in time. That excused all the others, whose own time was then their receipts' word.

**Fix.** Each judge now times a step by itself, from the end of its microbatches, and allows a deadline and a hard end. The microbatches have a limit too: 30 s in the simulator (ten times that if a fault makes a trainer ten times slower),
and elsewhere ten deadlines after a later stage's have ended. A receipt's time can only convict. Excused are the time without a leader, and a stage without a peer (in the simulator, without one that has a state; in the audit, a step that rolls back).
In the simulator and the lab these limits begin anew with each leader, as it must end the microbatches again. A round's own hard end does not.

**Tests.** `TestPlantedHangBugs` with `-plant`, and `TestALateStageExplainsAnothersWaitOnlySoFar`, which replaces a test that excused a stage for handing in two hard ends late.
The audit plants a lie for `no_stage_holds_the_others_up` and `no_extra_time` in every record that they apply to.

**Also.** In `disks` 8200189 so many left for good that two stages had one peer, and the judge wanted progress. The story now recruits a volunteer then, and is judged as before.
