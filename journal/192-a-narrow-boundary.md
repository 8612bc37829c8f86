# Where a narrow boundary's step went

## The problem

With a boundary of 32 values a token and 8,000 microbatches, the real job's 160 GPUs need 19 s, and those of the 135 that work about 23. Steps took 37 to 72 s.
The first guess was routing. But in made-up time (`go test ./internal/pipeline -run - -bench AStep`) a step deals for 19.4 s and ends after 23.2, where its stages need 19.9.

## What was found

| Loss | Change | Effect |
| --- | --- | --- |
| Bits were chosen for last step's weights, or by the uplink. Each hand-in then made everybody finer, and start again: lines of 2 Mbit/s went from 1.2 bits to 2.4. | Weights are foretold from the open step's microbatches, and bits chosen while it drains. | With the next row, the slowest round fell from 41-46 s to 18. |
| The first checkpoint's author was drawn by lot, as the state's size was unknown. Lines of 1 and 2 Mbit/s were among those that saved its 195 MB. | Links far behind their stage's best come last. | Not timed apart |
| A rehearsal's filler passed for a round, so slow lines offered little in steps 1 to 3. Their offers and the dealer's rate also chased each other, between 137 and 255 a second. | Filler is left out, and the rate is followed slowly. | Step 1 dealt for 23 s, not 27. |
| A round's first 512 kB stopped all parcels, and its dripping frames took each free connection first. | Turns last 0.1 s, and parcels are offered a connection first. | In a round's first 8 s, 260 microbatches a second where there were 185 to 240. But the slowest round took 23 s, not 18. |

Those are single runs on a machine with a load of 150 to 200, and the lab's trainers were given tasks ahead in between.

## What gained nothing

| Try | Figures |
| --- | --- |
| Pace parcels to the spare link while the peer uploads, and without bursts (`ae8ff0cf`) | On a quiet machine, medians of 31.9, 32.6 and 29.7 s against 32.1, 31.4 and 27.3. Rounds were about 3 s shorter, and the microbatches longer. |
| Let the round be 20% longer to save bytes | By the solver, the result falls from 3.3 bits to 2.6, and the lines of 5 Mbit/s only from 2.75 to 2.6. Not run. |
| For joiners, ask a fast holder for twice as much | 19.8 s against 19.9, where the link needs 15.9 |

## What is left

On a quiet machine, seeds 31 to 33 have medians of **32.1, 31.4 and 27.3 s** over their first two or three whole steps. Lines of 2 Mbit/s and less, which stand for 20, do 22 to 24% of the microbatches. The aim was 28 s.

A step takes 8,000 over its weakest stage's rate, and about a tenth more. That rate is 340 a second at the start and 295 after one large death. A move mends it only after two steps, in which the mover works nowhere.
Two steps also last as long as one's microbatches, 33 s, and its round, 23 s, so both must shrink.

Of four fast joiners in two stages of the real job, two worked within twice their least time: 23 s for 17, and 56 for 45. One took 40 s for 16, from far and busy holders. One took 100 s for 44, as no plan wanted it for 46 s.
