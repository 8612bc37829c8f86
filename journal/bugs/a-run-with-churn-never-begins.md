# A pipeline with churn may never begin

**Open.** HANG

**Found by** seed 7 of `lab draw --pipeline` on `80951d20`, in one run on three starved cores.

**How it shows.** 63 peers in 14 stages had states of 17 MB, and about four came or went each minute. For five minutes a new plan moved 50 to 60 of them every 10 s. Each move began another fetch, and step 1 never opened.

**Cause.** Read from the log and the code. Before the first step, a rehearsal may lead to two better plans, whose moves are free. `Surveyor.Begin` sets that count back whenever somebody comes or goes. If fetches outlast the gaps between those, the run never settles. That rule is not new.

**Fix.** None yet. A small turnover should keep the count, and a move should have its price once states are being fetched.

**Test.** None yet.
