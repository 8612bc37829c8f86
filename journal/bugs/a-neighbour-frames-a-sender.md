# One neighbour in a pipeline could have honest peers suspended

**Fixed.** SECURITY

**How it showed.** After one true spike of a peer's activations, a hostile neighbour's made-up sightings raised the other two alarms. With no spike at all,
it could say that a stage's idle peers had sent tiny values, so that the busy ones looked wild.

**Cause.** One word was enough against a suspect, and any sighting helped to set the standard.

**Fix.** [Each alarm takes two neighbours' words](../231-two-words-for-an-alarm.md).

**Tests.** `TestEachAlarmTakesTwoNeighboursWords`, `TestOneWitnessOfTheStandardHasNobodySuspended`, `TestNoLiarMakesASuspensionOfTwoTrueSpikes`.
