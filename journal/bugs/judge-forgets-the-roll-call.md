# The lab's judge counted the coordinators' roll call against a round's deadline

**Fixed.** TEST

**Found by** `lab soak --rough --peers 32 --minutes 30 --seed 40213`.

**How it showed.** "fibre-4 is counted, but handed in after 23.2 s", in round 227, with a deadline of 10 s. All three coordinators were killed 0.8 s into it, and started again at 2.5 s.
They served by 6.8 s, waited 10 s for two peers of the plan that had been killed, and had a leader at 17 s. So the hand-in came after 7.1 s with a leader, and the round was decided after 10.4 s.

**Cause.** A round's clock [stands still without a leader](../../docs/protocol.md#waits), and the judge gave the coordinators 10 s to have one, which made 22.6 s in all.
It knew nothing of [the roll call](../../docs/recovery.md#an-old-ledger), which alone takes 10 s if a peer is away. In three soaks, 8 of 13 such restarts took 13.6 to 14.6 s.

**Fix.** If one fault has stopped all coordinators, and a peer of the plan is away after it, the judge also leaves out the time for which the lab goes on seeing no leader, 10 s at most.
The same history then passes. The hard end is judged as before.

**Tests.** `TestARollCallExcusesOnlyItsOwnTimeWithoutALeader`. Its first case failed before. The other five are violations that must still be found.

**Cost.** None to the system.

**What failed.** Nothing else was tried. Coordinators that are all down through separate faults get no such time, so the judge may still blame those.
