# A crowd that joined after the first plan was never placed, and stopped every leader

**Fixed.** HANG

**How it showed.** In `scripts/crowd`, the first plan had 39 of the 10,000 volunteers, and no second one came. After two minutes the watchdog found the leader stuck in "placing the peers", and then each successor.

**Cause.** Every joiner was tried in every stage, and each try priced all stages: 156 million pricings for 10,000 joiners and 125 stages. It passed only if the joiners came in small batches.

**Fix.** That work is bounded. Where there would be more, each joiner is tried only in the smallest stages. With 640 peers in 8 stages nothing changes.

The crowd's judge had passed that run, as all steps of the 39 committed. It now fails one in which most volunteers have no seat.

**Test.** `TestACrowdThatJoinsAtOnceIsAdmittedWithLittleWork`.

**Cost.** Thousands who join at once are spread evenly at first, and only then moved to where they help most.

**Not shown.** Replanning those 10,000 now takes 2 s of processor time, but the whole crowd has not been seen to pass since. Two more runs failed on a machine that other work had filled:
coordinators were held up for seconds, the lead kept changing, and the crowd got no plan. That needs a run on an idle machine, beside one of the older code.
