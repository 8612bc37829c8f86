# One member could keep all joiners, and the archive, from a stage's state

**Fixed.** SECURITY, HANG

**Found by** a second review of what one key can do, by reading, and then on real processes.

**How it showed.** Where no two machines save the same bytes, a member named a state that ranked first, and never gave it. Joiners and the archive asked for it for ever, beside two honest ones of that step. Nobody was named.

**Cause.** The choice of a state went only by what its holders said, and never by whether it came.

**Fix.** A giver has 20 s, and its share of an hour for what it has given. After that, or if its file does not fit, the fetcher names it in its log and passes it over.
It is then offered any other state of the same step for which as much speaks, so no state is lost by that. The hour doubles each time, as the fetcher's own link may be the slow one.

**Tests.** `TestAStateThatIsWithheldKeepsNeitherAJoinerNorTheArchiveOut`, `TestAGiverIsPassedOverOnlyForAnotherStateOfTheSameStep`, `TestNoGiverHoldsAFetchForLongAndASlowLinkStillEndsIt`.

**Cost.** A field in the standing. Among unlike machines, a fetch that would take over an hour begins anew a few times, mostly within its first minutes.
A liar that gives most of a state can still cost a fetcher that hour, and one whose state does not fit costs the trainer an error.

**What failed.** Timing a giver anew once the archive had dropped its fetch. Advice that was a moment older then led it back there, again and again.
