# A straggler that is dropped as silent and let back in can hold a round past its deadline

**Open.** PROMISE. Two of its causes are fixed.

**Found by** a tester of the averaging and the pipeline, on real processes.

**How it showed.** In 2 of 30 falls of an uplink to 0.1 or 0.2 Mbit/s, a round with a deadline of 6 s took over 8. The peer's reports were stuck, so it was dropped as silent, and then let back in just before the deadline.

**Cause,** as a script shows it. Its drop and its return each begin an attempt, and after a new attempt every member whose parts move is given time beyond the deadline.

**Fix.** A member that was silent for over 3 s gets no time for the repairs that its return brings. It still does if an owner holds it up, or for a later repair.

With that alone, one of the tester's falls still took 8.8 s. The peer was wrongly presumed gone twice, and each return put it off by 2 s. Past the deadline, one that has been put off already now gets no more.

**What is left.** A first wrong guess just before the deadline still costs up to 2 s beyond it, as a hiccup must cost nobody its place. With both fixes, 3 of the tester's 10 falls took over 7 s: 7.2, 7.2 and 9.3.
In the last, the peer's slices moved after 5.1 s, which gave it time too, and it was then presumed gone twice. So the real case is no rarer, as far as so few falls can show.
The next thing to try is to give such time only to a peer whose upload had kept the deadline's pace before it fell silent. `TestAStragglerThatIsWronglyPresumedGoneIsOutASecondAfterTheDeadline` is expected to fail.

**Tests.** `TestAStragglerThatWasDroppedAsSilentIsGivenNoTimeForItsOwnReturn` and `TestWrongGuessesDoNotPutAStragglerOffAgainAndAgain`.

**Cost.** A sound peer that is silent for 3 to 4.5 s just before the deadline is left out if its upload is unfinished then, where it was waited for.
