# A busy trainer without a state was a member of steps whose results it could not get

**Fixed.** PROMISE

**Found by** a model testing the known issues from outside.

**How it showed.** In a pipeline whose clients name no state, one trainer was busy for 110 steps. It was a member of weight 0 in all of them, and was told `gone` for the first.

**Cause.** Results are kept longer for a member that may lack one. Its peer had confirmed each, so nobody knew that its trainer had not had them.

**Fix.** The receipt marks a member whose trainer has not asked for the step. Keepers then hold all results from the first such step, as for a member that is away: for 1,000 steps, within their budget.

To leave it out of those steps was tried first. The simulator then found a hiccup that dropped a peer, and a wait of 4.5 s for it slowed the repairs of such runs.

**Tests.** `TestAReceiptSaysWhoseTrainerWithoutAStateHasNotAskedForTheStep` and `TestResultsAreKeptFromTheFirstThatAMembersTrainerHasNotAskedFor`.

**Cost.** Up to that budget on three disks, while such a trainer stays away. One that stays for longer is still told `gone`, as the promises assume.
