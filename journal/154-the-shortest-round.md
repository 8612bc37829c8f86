# The shortest round within a bound on the noise

## The problem

The real job's step took 48 s, and 25 of them were the round. `--target` asks the organiser for a time, and spends all of it. It
also gives the result at least 4 bits, which every member must download. But an organiser knows how much error training bears, and not how fast the links are.

## The choice

`--noise` is that error. Member *i* adds its share of the squared weights times norms, times its coding's noise, and the result adds its own.

For a given time, each link caps the bits that cross it. Under those caps, one price for noise gives the fewest bytes (reverse water-filling), with
the result's bytes counted once for each receiver. A second bisection finds the least time in which that is within the bound and the owners have room. It takes 0.2 ms for
80 members, so placement calls the same function. In a test, none of 9,000 random neighbours of 30 choices is both within the bound and 5% shorter.

The same solver mends a round. A transfer that has begun costs only its rest at its present bits, and its whole at any other.

| Option | Figures | Kept |
| --- | --- | --- |
| The result's bits are free to choose | It gets 2.6 to 3.1 bits, where it had 4.125: 25 to 37% fewer bytes on every downlink. | yes |
| Each member's bits follow its weight and link | In `real-job-160`, 2.2 to 2.9 bits on lines of 100 Mbit/s, and up to 6 on faster ones. | yes |
| A margin for the death of any one member | By reckoning, the heaviest has up to half of the weight, so 0.5 bits more for all in every round. Not built. | no |
| Plan for 90% of the bound, and mend at 97% | The heaviest of a stage of 11 killed in mid-round: 5.4 s in place of 3.2, with an error of 0.042 (whole bits). | yes |
| Credit the gradients' agreement | By reckoning, 0.25 to 0.7 bits on the parts of the lab's gradients. But real ones may agree only in their large values, which would break the bound for the small. Not built. | no |
| Measure the result's error from its steps | Values that are hard to code [stay within the bound](155-rates.md#what-went-wrong). It costs them a second attempt in their first step. | yes |

Over 56 rounds of `real-job-160` with overlap, the worst error, overall or by runs, was 0.047.

## What went wrong

- Before any hand-in, all members were taken to weigh the same. Two slow lines then used up the bound, and all others got 4.5 to 5.4 bits, for
  an error of 0.004. In a pipeline, an unknown weight is now guessed from the uplink.
- As weights came in one by one, a member could be made coarser and then finer again, and sent its parts twice (4 of 300 seeds). A mend now takes no bits away.
- The shares went by the weight that a member claimed, and not by the one that the guard let it have. The simulator's judge found up to 20 times the bound.
- The result's measured error was made up for only up to 4 times the reckoned one, to limit what a false report could cost. But rows with scales of e^(5 N) reach 147 times.
  The parts were taken to be as hard as the result, which says nothing of vectors that cancel. And an error above the result's own squares was ignored. Each let a round commit over its bound.
  Now each sender sums its own part's error from the steps, with no decoding, and each coding has its own factor, against the real average's norm and with no cap. The ladder ends in 32 bits, so any factor can be met.
  A factor for each member takes the cap's place: a false report makes its own speaker send more. Owners could have measured the parts too, but one owner's word would then count against all.
- The steps give only the expected error. With scales of e^(5 N), a few rows have nearly all of it, and in 5 of 16 steps chance took it over the bound, by up to 26%.
  Members now add five standard deviations, which the steps give too. That is 0.7% for a million like values. An exact sum would cost each sender a decoding, half as much again as its encoding.
- A mend after a whole result went from 3.06 to 4.5 bits for values that were only 1.35 times as hard, and so to an error of 0.012. The price that makes a finished
  transfer start again is far above the one that it then needs. The solver now runs once more, with no credit for what is given up.
- Six of 492 seeds sent a chunk twice (`guests` 299, 341, 411, 445, 447 and 487). The first guess was a new leader that wavered between bits. But a peer that gave up a whole result after a mend
  told its neighbours that all they had sent was lost, so parts on their way were sent again. It now says that of the means and results alone.
- `training` 39 aborted 0.12 s early. A new leader dated a hand-in that it knew only from a schedule to its own election, though the old leader had lived on and heard it later. It now takes the time when it first saw that schedule.

## Open

A mend often makes the result one or two sixteenths finer just after the hand-ins, which counts as a second attempt: 5 of those 56 rounds.
