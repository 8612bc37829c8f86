# A joiner on a slow downlink never got in once it had missed one deadline

**Fixed.** HANG

**Found by** a tester of the averaging and the pipeline, on real processes.

**How it showed.** A peer was started before its trainer, and so missed a step. Its downlink took 12 s for a result, the deadline was 23 s, and steps took 1.3 s. It fetched for ever, and was told only to hand in on time. A longer deadline did not help.

**Cause.** No step waits for a peer that has missed a deadline, until it hands in or gains on its stage. But a link that is slower than the steps come gains only in a step that waits.

**Fix.** Such a peer is expected again after two deadlines, if it is behind and its fetch or its trainer has moved in the last step. Each further chance takes twice as long.
It is then judged as any joiner is: it gets in, or is told which deadline would do. The tester's joiner got in after 33 s.

**Test.** `TestAJoinerThatHasMissedADeadlineIsExpectedAgainNowAndThenWhileItFetches`.

**Cost.** A peer that keeps catching up and never arrives can make a step wait for its deadline after 2, 4, 8 and at last every 512 deadlines. A hung trainer earns no chance.
