# Without an archive, a stage's steps went with its few workers

**Fixed.** LOSS

**Found by** reading the journal (K9, W10).

**How it showed.** By reading: resting peers get no results, so the loss of three or four workers lost the stage, however many rested.

**Cause.** The planner idled peers whether or not anything else kept the states.

**Fix.** In a run with states, nobody rests unless an archive counts.

**Test.** `TestNobodyRestsWhileTheWorkersAloneKeepTheStates`.

**Cost.** Such a run goes at the pace of its slow links. An archive's goodbye wakes everybody with the next plan, within 30 s.
