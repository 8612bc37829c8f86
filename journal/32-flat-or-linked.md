# One flat butterfly, or linked groups

**Problem.** A stage of 80 must be split, since a group holds 64. A stage that fits may be split too, so that only
sums cross an ocean or a port. When does that pay, and who goes with whom? The swarms are those of [31](31-plan-or-credits.md).

Three ways were built. The rivals are in commit `009eaa6`, as `TRIAL_GROUPS=flat` and `local`.

- **Flat:** one group, whatever the topology. (For the small stage, the bound was raised to 80.)
- **By locality:** always groups of about 20 neighbours.
- **Kept:** the fewest groups that fit, each dealt its part of the fast owners; but peers behind a full port get their own.

| | Flat | By locality | Kept |
| --- | --- | --- | --- |
| `campus-48` | 1.17 (37.8 s) | | **0.20** (6.4 s); on 32 cores 0.17 |
| half `mixed-64` | 1.22 | 1.26 | it is flat |
| small stage | 1.19 | **1.09** | 1.13 |
| its largest share | 3% | 21% | 7% |
| main stage: a plain round 1, s | | 23.0 | 23.2 |
| then the largest owner dies at 10 s, in rounds 2 and 3, s | | 22.7, 24.4 | 23.4, 23.9 |

Behind a port, linking wins sixfold. Where the owners' links are the limit it loses a little, since the means are
extra bytes and a region's owners must serve that region.

**The surprise was the small stage.** By arithmetic all three take the same time there, and locality was 0.17 s faster
than dealt groups, and steadier. Slow peers then talk to a few near owners, so a lost packet is mended sooner.

We did not take it. The gain is a fixed 0.2 s, which is 0.5% of a round of the main job. The price is a largest share
three times as large, and each 1% of a dead owner's share can cost a 10 Mbit/s peer 0.4 s to send again
([02](02-spending-slack.md)). The deaths above did not show that price, probably because the owners' parts were safe with
their heirs; so this choice rests on arithmetic, and on wanting no group to depend on one region's owners.

## The ports were found only half the time

One run of `campus-48` stayed flat, so we repeated its start: on busy machines, only about half of the tries made three
groups. We suspected noise in the lags, and logged them. The *sites* were wrong. A peer was placed as soon as it had
reached one coordinator, and its site was not inferred again until the rehearsal was over; so Seoul and Virginia were
one site, which has no port. Now each further coordinator that a newcomer has timed brings a new survey: 12 tries of 12.
