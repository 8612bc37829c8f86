# A straggler that is dropped as silent and let back in could hold a round past its deadline

**Fixed.** PROMISE

**Found by** a tester of the averaging and the pipeline, on real processes.

**How it showed.** In 2 of 30 falls of an uplink to 0.1 or 0.2 Mbit/s, a round with a deadline of 6 s took over 8. The peer's reports were stuck, so it was dropped as silent, and then let back in just before the deadline.

**Cause,** as a script shows it. Its drop and its return each begin an attempt, and after a new attempt every member whose parts move is given time beyond the deadline.

**Fix.** A member that was silent for over 3 s gets no time for the repairs that its return brings. It still does if an owner holds it up, or for a later repair.

With that alone, one of the tester's falls still took 8.8 s. The peer was wrongly presumed gone twice, and each return put it off by 2 s. Past the deadline, one that has been put off already now gets no more.

With both, 3 of the tester's 10 falls still took 7.2 to 9.3 s, as a first wrong guess just before the deadline was worth 2 s.
So a peer whose upload lagged behind the deadline's pace just before it fell silent now gets no time for the guess, nor for its return.

**Rerun.** Of 50 falls, 49 took under 6.4 s and one 7.0.
With [a change that was not kept](fallen-downlink-costs-an-owner-the-round.md), one fall of 10 took 8.7 s after its slices had moved late. That change gave it until 8.0 s, and the rest was not traced.

**Attacked** by another tester: one round still took 9.1 s, in one of eight runs of the script. A move of its slices had given the straggler time, so it was let back in after the deadline.
One whose upload has lagged in the round now does not return from a silence after the deadline. A scripted test shows that; the real case is too rare to have been rerun to any purpose.

**Tests.** `TestAStragglerThatIsSilentAtTheDeadlineIsNotLetBackInAfterIt`, `TestAStragglerThatWasDroppedAsSilentIsGivenNoTimeForItsOwnReturn`, `TestWrongGuessesDoNotPutAStragglerOffAgainAndAgain` and `TestAStragglerThatIsWronglyPresumedGoneIsOutASecondAfterTheDeadline`.

**Cost.** A sound peer that is silent for 3 to 4.5 s just before the deadline is left out if its upload is unfinished then, where it was waited for.
So is one that has a shorter hiccup just after its upload has lagged.
