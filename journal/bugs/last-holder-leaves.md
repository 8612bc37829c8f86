# With no archive, a stage's last holder left at once and without a word

**Fixed.** LOSS

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**Fix.** It now stays while a newcomer is getting its state, and warns whenever no archive can take that. `revoke` warns if a peer alone has the last steps.
Its files stay in its folder in any case, and no timer gives its steps up.

**Tests.** `TestWithNoArchiveTheLastHolderStaysForANewcomerThatIsFetching`, `TestTheOrganiserIsShownWhoAloneHasTheLastSteps`.

**Cost.** Such a peer leaves later, by at most a minute after the last request. With nobody to hand over to, it does not wait.

**Attacked** by somebody else, by reading only: an heir that hangs or restarts, and holders that part together. Nothing was found.
