# A run of version 6 cannot be upgraded one machine at a time

**Closed by a change of rule.** No release speaks an older protocol, and a run is upgraded all at once.

**Found by** a tester of the operator's tools, on real processes.

**How it shows.** The first upgraded coordinator does not become ready until the others are upgraded too, and the run then stands still until its peers are. Nothing is lost.
The guide of `394f3b0` said to wait for each coordinator, and that a release still speaks the version before. What [the list of promises](../140-checking-checkpoints.md#the-promises) has does hold: programs whose versions overlap work together, and a peer that is too old exits and says so.

**Cause.** The two versions have no protocol in common.

**What is fixed.** A refusal for that passed for silence, so the log advised a restore, which gives steps up. It now names the older coordinator, and says to upgrade it. The guide says to upgrade all at once.

**Tests.** `TestAReleaseStillSpeaksTheVersionBefore` went with the promise that it tested. `TestAnUpgradedCoordinatorSaysThatItWaitsForOlderOnes` shows the advice.

**Why the wait stays.** Programs of version 6 roll steps back by a timer, delete the states of those steps, and keep no testimonies. While one of them may lead or hold a state, the run can lose its model,
and no newer program beside it can prevent that. So version 7 must not speak it. Nothing was built to try that.
