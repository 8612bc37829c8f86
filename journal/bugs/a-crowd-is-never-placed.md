# A crowd that joined after the first plan was never placed, and stopped every leader

**Fixed.** HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** In `scripts/benchmarks/crowd`, the first plan had 39 of the 10,000 volunteers, and no second one came. After two minutes the watchdog found the leader stuck in "placing the peers", and then each successor.

**Cause.** Every joiner was tried in every stage, and each try priced all stages: 156 million pricings for 10,000 joiners and 125 stages. It passed only if the joiners came in small batches.

**Fix.** That work is bounded. Where there would be more, each joiner is tried only in the smallest stages. With 640 peers in 8 stages nothing changes.

The crowd's judge had passed that run, as all steps of the 39 committed. It now fails one in which most volunteers have no seat.

**Test.** `TestACrowdThatJoinsAtOnceIsAdmittedWithLittleWork`.

**Cost.** Thousands who join at once are spread evenly at first, and only then moved to where they help most.

**Rerun.** `scripts/benchmarks/crowd 10000 125 8` on an idle machine of 32 cores, three times in turn with `394f3b0`. Every run committed all 1,000 steps and dropped nobody.
The older code seated only a part of the crowd, so its other figures are of a smaller job.

| | Members in a round | Commit, median | From the leader's death to the last stage | Leader: cores | Leader: GB | Leader: Mbit/s in |
| --- | --- | --- | --- | --- | --- | --- |
| `394f3b0` | 1,247 to 1,877 | 0.06 to 0.07 s | 1.2 to 3.8 s | 4.2 to 4.4 | 2.9 to 3.5 | 138 to 146 |
| `4336ed5e` | 9,980 | 0.54 to 0.67 s | 4.1 to 5.7 s | 5.3 to 5.4 | 6.2 to 6.6 | 317 to 323 |

Two earlier runs failed on a machine that other work had filled: coordinators were held up for seconds, the lead kept changing, and the crowd got no plan.
