# Two newcomers could not make a deserted run's last step exportable, if they rounded differently

**Fixed.** STUCK

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The last volunteers were killed at step 23, and the archive had the state of step 17. Two new trainers replayed the rest, as `export` advises. The archive took neither's state, they waited a minute to leave, and `export` gave the same advice again.

**Cause.** Their sketches agreed, so the states were vouched for, and not kept as last states that nothing bears out. But each was the bytes of [one key that had not trained](a-stranger-is-first-with-a-state.md), so they were offered to nobody either.

**Fix.** The archive keeps such a state apart, where `export --trust` finds it. If another key has saved that step, it probes the file, and takes it as the stage's only if the two are alike.

**Tests.** `TestTheLastStepIsExportedThoughTheNewcomersThatReplayItRoundDifferently`, `TestTwoNewcomersStatesThatShareOnlyASketchAreKeptButNotExported`.

**Cost.** That state is fetched once more. Beside an honest newcomer, a key that has not trained can now choose what a probe cannot see, such as running statistics, if no member that answers has the step.
Files that are no safetensors, and differ, still need `--trust`, or the old members' revocation. Protocol: `replayed`.

**What failed.** On paper: to fetch it as a state at once, and to drop it unless it is alike. An archive that restarted during the probe would find a whole file, and count on it.
