# One absence benches a worker

**Fixed.** Lost time

**Found by** a model running a swarm whose fastest machines leave and return.

**How it showed.** Four machines that did 70% of the work were cut off for 35 s. Three worked again 36 s after its end. The fourth had restarted two minutes before, and got nothing in the run's last six steps. Its stage took 13 s a step in place of 5.

**Cause.** A second fence benches a worker for two steps, and a fourth for eight. With overlap one absence fences it in both open steps, and counted as two.

**Fix.** A fence that a worker already has when the step before is judged is no strike. One with 40% of its stage's rate is benched only from its fourth strike, as to do without it costs about as much as its fault.

**Test.** `TestAWorkerThatIsBackWorksInTheNextStepThatOpens` and `TestWhoWorksAndAtWhichRate`.

**Cost.** With overlap, a worker that fails in every step costs up to twice as many repairs before its bench, and a stage's main worker two more faults.
