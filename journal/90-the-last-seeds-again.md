# Rounding that nobody checked, and steps that nobody could end

## The problem

Five of 100,000 `training` seeds failed, and about one in 4,000 of `archive` and `beginning`. Every change reshuffles the seeds, so only causes count.
None of these gave a wrong answer. But three had been put down to "a tie by rounding" without a trace, and they had two different causes.

Most failures had five peers or fewer, and three of the five were long stories in which trainers skip most saves. Those are one seed in 31.
So we searched with a private build that made every story small or long, and gave the placement search a 25th of its tries, which had been 55% of the simulator's time.
That build failed 2 of 2,500 long `training` seeds, where the plain one fails 5 of 100,000.

## Rounding adds up

The package's own comment said that "an old snapshot is never wrong, only further from the goal". That is false. A replica that rounds differently is past the tolerance after
40 steps in the simulator, so nobody may compute that many from a state that two agreed on. There were four ways to do it.

| What happened | Now |
| --- | --- |
| One member handed in alone, while a follower's inputs were NaN (`training` 81530, 84103) or late (`ties` 2305699, 3001544). The follower was a witness, so the receipts had only lone sketches, and nothing was vouched for. | **A follower votes by its snapshot**, while the last receipt has elected nothing. |
| A regular save was skipped, and nothing asked again. A refused replica then recomputed from the same old state for ever. | **A trainer saves at every step once its last vouched state is 24 steps old.** That replaces `presumeDrift`, which knew only replicas that had drifted before. |
| Two holders of step 22 outranked one of step 57, which a receipt had borne out. | More holders count only within 16 steps of such a snapshot. |
| A new conductor had heard only a newcomer, and advised it to replay all 84 steps (`training` 48856). | Nobody is advised while all who are heard are over 32 steps behind, and a silent peer keeps its seat. |

The last case hid a worse one. The new conductor knew no standing of the other two, so it took the newcomer for the only witness, and elected its sketch.
Both sound replicas threw their states away for it. A peer that a conductor has yet to hear now counts as a witness, unless it was gone before.

A witness can also keep itself out. Three joiners that shared one member's uplink stayed 8 steps behind for good, and for their sake no newer snapshot was vouched for.
A peer is now a witness only for 16 steps after it has set out, or has been within one step of its stage.

For the follower there were four designs:

| Option | |
| --- | --- |
| A tolerance that grows with the unchecked steps | It would end every case at once. But with 16 bits the tolerance is 0.1 already, so a few hundred steps would let anything pass. Not built. |
| A follower that hands nothing in stops being a witness | Two lines, but a sound replica that has shown other weights would be overruled. Not built. |
| A snapshot may second the lone sketch, but not contradict it | Built first. A follower that gets every update wrong never seconds, and 2 of 3,000 long `ties` seeds still failed. |
| **A snapshot is a vote like any other** | Chosen, and no longer. If it differs, that is a tie at once, with at most 25 steps to replay. |

The last is also safer: a faulty member is now stopped by a sound follower, where its gradients used to count until that one handed in.
The price is that an idle follower with a lasting fault stops its stage, like any party to a tie. As followers now save during a tie,
snapshots vouch for each other only if they are of most of its parties.

Our first version counted any snapshot of the right step. A review found that a trainer which had brought along a copy of one side's weights could then win a tie by saving.
No simulated trainer does that. The holder now says whether its snapshot is of a state that it gave the trainer itself.

**A follower that lags was still not heard**, as [the audit](97-the-seventh-audit.md) then showed: only a snapshot of the open step was a vote. After 16 steps it was given the faulty
member's state, although its own had just contradicted that member's receipt. We had assumed that a vote is of use only in its step. Such a follower now *dissents*,
which makes the open step a tie, and its 16 steps run from its next regular save. One that falls further behind is a joiner, and must trust the only replica. To wait
for it without a limit would let any slow line keep everybody from a fresh state.

## Steps that nobody could end

A plan begins only after the open step, and a step only with a hand-in. We had assumed that a stage with a live peer gets one.

- **A stage's only peer could not vouch for itself** once a later plan had placed a newcomer beside it (`training` 30899, `beginning` 7002813). Its trainer had restarted and
  its last result had rotted, so the step never began, and the newcomer never came. It is now the open step's seats that count.
- **The only replica had no seat**, and those with seats were stuck. A step was aborted to make way for a plan only if its stage was silent. Now it is whenever nobody in it can train.
- **The planner moved the only replica away**, since two stuck peers passed for holders. A snapshot from before a result that nobody gives makes no holder.

## Fetches

- **A relay outlived its fetch** (`training` 43153). A holder that had once been cut off was asked through the same relay for good, though that had left its stage. The way now lapses with the fetch.
- **A busy connection passed for none.** A holder behind NAT was struck off a fetch whenever its lanes were full, and then asked for everything again. A result of 96 bytes took 3 s.
  We first took that for a flaw of the simulator, but the daemon had the same line.
- **A newcomer that caught up just too late was marked absent** (`archive` 7002181), as its first step had no earlier lag to show a gain against.
- **A wrong snapshot spoke against a state that had been recomputed since**, so a run's last step never reached the archive. It now speaks only against those of the same attempt.
- **A parting peer gave up after a minute**, while the archive was busy with older states of 600 MB. A real pipeline showed that. It now waits as long as the archive takes any state.

## Large states

No simulated state is large enough for the rules that spare a disk, so one private build took every state for large. It failed 3 of 3,000 `training` seeds, all for one reason.
A drifted replica needs a snapshot that a receipt has shown to be the reference. By then a vote had made the next one safe, and its holders deleted it. It now stays while a replica waits for it.

## The simulated organiser

[Journal 09](09-the-audit.md) lists two sound replicas that it revokes. The one that is stuck it now leaves alone, which is as strict as at `b454166`.

The other has rounded past the tolerance in a story whose trainers save nothing for two minutes. Without that excuse, 1 of 1,500 long `ties` seeds stalled, so it stays.
There is then no state to load but the first, and one party's replay fails against the old receipts again and again, while the other waits for its vote.
If the waiting party recomputed at every abort, it would leave snapshots that the receipts bear out. But two slow parties would then take turns to vote, and never meet.

## With a target

Five known seeds (`archive` 363, 6000615 and 6000871, `beginning` 6000988, `training` 60427) kept a joiner out. We traced 6000988, and the others tell the same story.
A step with one member sends nothing, so its result was lossless, and the joiner had to fetch four times the bytes from that member's uplink. A result must now be one that its holders can serve.

## What was measured

These sweeps used the private builds, so their seeds replay only there. All but `ties` and the first row had small swarms.

| Build | Story | Passed |
| --- | --- | --- |
| `8c120b6` | `training` | 10,000 of 10,000 |
| `6e76268` | `training` | 12,000 of 12,000 |
| | `training`, with every state taken for large | 4,000 of 4,000 |
| `684594f` | `archive` | 3,831 of 3,831 |
| | `training`, long wherever it can be | 3,000 of 3,000 |
| | `beginning` and `training`, with a target | 3,000 of 3,000, and 2,479 of 2,479 |
| `8c1b28f` | `ties`, with storms 70 s longer | 2,500 of 2,500 |
| | `training`, long wherever it can be | 3,000 of 3,000 |
| | `archive` | 2,999 of 3,000 |

The simulator still catches the 12 planted bugs that we ran, which are those about drift, ties and relays.

Later sweeps of 5,000 fresh seeds for each story found three more faults, all mended. A guest took a new leader's pace for an old leader's schedule that had the same number
(`training` 7100623). And for a moment an archive claimed a step that had rolled its copy back, as it had read that receipt before it was told of the rollback (`archive` 7103496).
The third **gave up committed steps that were not lost** (`archive` 7203533). A stage's last replica had recomputed its state, and a receipt had borne that out. Then a wrong snapshot from before
the reload was refuted, and the replica threw its true state away for that. The result that it needed to recompute again was gone, so the stage rolled back.

## What still fails

Each of these was seen once or twice, in some 170,000 seeds of all builds. None gave a wrong answer.

- **A run ends while a stage has had no peers for its last steps.** The archive has that stage's weights, but under an older step, so it has no whole model of the last.
- **A mover waits for a dead witness.** If a result is lost too, it has no other way in, and misses more steps than the judge allows.
- **A tie in a story without saves**, as above, if the party whose replay fails is also the one that rounds. It never votes, so the organiser does not revoke it either.
- **A tie just after a wipe-out** (`archive` 930062 and 7103712 at `acdec18`). Its parties cannot recompute, as a result is lost too, and one replica's word settles nothing. The stage waits for the organiser or a rollback for longer than the judge allows. (That understates it: played on, 930062 [never recovered](bugs/revoking-ends-the-run.md).)
- **With large states, a pipeline may have to roll back twice.** Peers thin their files by how far the archive has come. If a stage is wiped and the archive's copy of it then rots, the others no longer have the step that it goes back to.
