# Every step aborts if the only peers that can aggregate have lost their trainers

**Fixed.** HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it shows.** In the simulator (`hangs` 5310), the run's only two owners lost their trainers for good. The other peers of their stage trained on, and each step aborted with "no peer can aggregate".

**Cause.** Only a member or a guest may own. A peer that does not hand in is no member, and it cannot be a guest in the stage where it has a seat.

**Fix.** If nobody else can own, such a peer [attends](../269-waits-repairs-and-moves.md#attendants), and keeps or gets the slices. So does one whose trainer's input is refused, has diverged, or is catching up for a second step.
At first the abort only named the peer whose trainer had to be started.

The first fix wrote a schedule that peers refuse if an attendant fell silent with its work done: `TestTheScheduleStaysSoundWhenAnAttendantIsLostWithItsWorkDone`.

**Cost.** A new field, `Seat.attends`, which earlier builds misread. A receipt's slice can have an owner that it lists as dropped. To revoke a seat that is already dropped now costs the round a retry.

**Tests.** `TestAPeerWithoutATrainerStillOwnsForItsStage`, `TestWhatARevokedPeerHasReducedWithoutBeingAMemberIsReducedAgain`, and with real bytes `TestThePeerOfAFailedTrainerAggregatesIfNoOtherCan`.

**Attacked** by somebody else, with changes of leader and several groups: [attendants were missed](attendants-are-missed.md).

**The changed judge was checked** by somebody who did not write it, by reading. The audit's `slices_cover` admits one kind of owner that it did not at `4ce75f1`, as this fix needs: a dropped peer that the receipt names as a `reserve`,
and that is out only for its trainer. It is as strict for every other owner, and for gaps, overlaps and zero throughput. It takes the receipt's word that a reserve was needed, as it does for a guest. Only the simulator judges that. The audit's swarm `guests` passes with it.
