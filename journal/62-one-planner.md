# One planner in place of the rules

## The problem

The conductor had a rule for each seed that had failed, and a change of 0.07% in one constant changed which seeds failed.
At `b454166`, 14 of the attrition seeds 20001 to 21000 did: five left out a newcomer that could have made it, six aborted
near the hard end, and three overran a calm round. The false assumption was that a rule can act without asking what follows.

## The design

`planner` is pure. It makes up a few layouts, has [the forecast](61-one-forecast.md) price each, and takes the cheapest. The cost
is the round's end, plus its risk, plus a price for each member that it would omit.

| When | Candidates, each with and without mirrors |
| --- | --- |
| Before the round (`Cut`) | linked groups by the linear program; one butterfly, dealt to [as few as will do](82-head-starts.md) |
| An owner is gone (`Mend`) | its pieces go to their mirrors; they are dealt out anew |
| Twice a second (`Revise`) | those; the owners that hold the round up give away their ends |

Dealing gives each portion of chunks to the peer whose links would then be done soonest. A round under way changes its layout
only to gain a tenth of the time left and half a second. The same prices answer whether to let a peer in, whether to repair
before a silence is a death, and whom to leave out for a cut. `conductor/situation.go` is the only adapter.

## When is a member late?

| | Failed, of seeds 20001 to 21000 |
| --- | --- |
| The deadline, plus the forecast time of what it sends again, plus any wait for an owner | 8 |
| A *punctual* member is never late while its parts move, until the last call (kept) | 3 |

The first kept accounts, and they missed whatever nobody had thought of: above all an owner's own parts, which share its uplink
with the results that it serves. The second asks one question: could its uplink have sent the vector once between its hand-in
and the deadline? If so, any delay is the plan's. A straggler gets nothing by it, and neither does a peer whose parts stand still.

The three that are left are no lateness. In two, over half of the stage dies in one round, and
[the quorum](44-safe-defaults.md) forbids the commit that the judge asks for. In the third, four of twelve peers die, every good
owner among them, and the last repair ends just after the hard end.

## Wrong guesses

- **Moving slices on guessed rates.** A link that has never been full may be far faster than its guess. The first planner moved
  chunks away from such owners, and 12 of 2,500 seeds sent bytes twice for nothing. A move must now gain both by the guesses and
  if those links are boundless.
- **A successor's clock for hand-ins.** It dated every hand-in to its own start, so after a takeover nobody was punctual. That
  made the second rule above fail 18 seeds at first.
- **One chance of death for all silences.** Wi-Fi stalls for 1.5 s again and again, and each wrong presumption cost everybody a
  second download. A peer that has come back from a silence is now taken to have them at that rate.
- **Whoever can arrive in time may come back.** A peer with a full disk can, and was dropped and admitted 27 times in a step.
  The audit found that; the simulator had not.

## Where the rules went

| Deleted | The test that holds its story |
| --- | --- |
| `strongShares` | `TestSlackGoesToTheStrongOwners` |
| `withoutReturners` | `TestAPeerThatFetchesAMissedResultOwnsNothingUnlessItIsNeeded` |
| the choice of mirrors, `mirrorsAll` | `TestTheRiskDecidesWhatIsMirrored`, `TestAMirrorSparesThoseWhosePartsItHas` |
| `move.go` | `TestADeadOwnersPiecesGoToTheirMirrors`, `TestAGroupWithoutAStrongOwnerUsesAnothers` |
| `balance` | `TestAnOwnerIsLightenedOnlyIfItsLinkIsKnownToBeSlow` |
| `relieveStuck` | `TestOfTwoEquallySlowOwnersNeitherGetsAllTheWork`, `TestASlowOwnerLosesItsSlicesAndNotItsPlace` |
| `isWorthKeeping` | `TestACutMemberIsKeptUnlessMuchOfTheVectorWouldChangeHands` |
| `cheapRepair`, `hearAppeals` | `TestALateComerIsLetInIfItHasAClaimOrCostsLittle` |
| `isWaitingCostly` | `TestRepairRunsAheadOfTheVerdictOnlyWhereThatSavesTime` |
| `excuseLastParts`, the accounts of parts sent again | the simulator's attrition story |
| the alibi of a flow that had not stalled | none: its test went with it |

Three rules that were to go are still in the conductor, though they now read the estimator and the forecast: the quarantine of a
link that is too slow for the deadline, the return after a hiccup, and the blame for an owner that is stuck on something
other than its link. The forecast knows only links and one round, and these are about time between rounds, or about disks.
