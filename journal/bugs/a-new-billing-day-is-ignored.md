# A new `--billing-day` was ignored

**Fixed.** PROMISE

**Found by** a model testing `volunteer` from outside. The volunteer rested until the old day.

**Cause.** The month's saved end was never held against the terms.

**Fix.** An end that the terms would not give moves to their next day, and the count stays.

**Test.** `TestANewBillingDayHoldsAtOnceAndGivesNoSecondCap`.
`TestAVolunteerWhoseCapIsSpentRestsUntilItsNewBillingDay` shows it on the command. It begins with a spent count, as [measuring the link no longer spends a small cap](measuring-the-link-spends-the-cap.md).
