# A follower that was elected just after its start called the roll alone

**Fixed.** HANG

**Found by** a model killing coordinators, on real processes.

**How it showed.** A follower rebooted, and the leader died as it began to serve. If it won the election, it waited for over half of the trainers, though a majority had run on. With one of two trainers gone, that was for good.

**Cause.** [A roll call](../420-a-roll-call-for-each-era.md) that trainers had ended left no trace in the ledger. A later starter learnt of it only by seeing a conductor.

**Fix.** Whoever ends its roll call on its own evidence notes that for the era, as the organiser's word does. Such a starter then waits 10 s at most.

**Test.** `TestARollCallThatWitnessesHaveEndedIsNotedInTheLedger`.

**Cost.** One write after such a roll call.
