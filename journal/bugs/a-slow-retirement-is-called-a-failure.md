# `retire` failed though it had worked, and then said that there was no such coordinator

**Fixed.** FLAKY

**Found by** a run of the suite under load, in which `TestRetiringACoordinatorWhoseAddressLeadsToItsSuccessor` failed (K111).

**How it showed.** Not in 75 plain runs, nor in 96 whose process was stopped for up to 3 s at a time. With six at once on one core, 5 of 7 failed: "request timed out", and from then on "the run has no such coordinator".

**Cause.** The leader waits 3 s for a change of members. The removal had been proposed by then, and took effect afterwards. So the organiser was never told to erase the folder, which holds the run's key.

**Fix.** The leader says when a removal has been proposed. `retire` then asks until a leader says that the coordinator is gone, or stays. After a minute it says that the outcome is open.

**Test.** `TestARetirementThatOutlastsTheLeadersPatienceIsNotCalledAFailure`. The test that was flaky is unchanged, and passed 24 of 24 runs with six on one core.

**Cost.** `retire` can take a minute where it failed after 3 s.
